// The state that both servers start with, and the reads of it. Every right answer follows from the seed.
// @ts-check

import { createRequire } from "node:module";
import { concat, encodeFunctionData, erc20Abi, getCreate2Address, keccak256, pad, toHex } from "viem";

/** @typedef {import("viem").Hex} Hex */
/**
 * @typedef {object} World
 * @property {string} seed 24 hex digits
 * @property {number} accounts
 * @property {number} pools
 * @property {Hex} router
 * @property {Hex} holder Owns tokens, and made the payments
 * @property {Hex[]} payments Payment `n` gave `n + 1` tokens to account `n`
 */
/** @typedef {{ fromBlock: Hex, toBlock: Hex }} Blocks Where one server has the payments. */
/** @typedef {{ params: unknown[], isRight: (result: any) => boolean }} Read */

const KINDS = { account: 1, asset: 2, token: 3, factory: 4, payee: 5 };
const COIN = 10n ** 18n;
const GET_AMOUNTS_OUT = "0xd06ca61f";
const TRANSFER = "0xa9059cbb";
const TRANSFER_EVENT = keccak256(toHex("Transfer(address,address,uint256)"));

/** A contract from the packages in tests/package.json. @param {string} name */
export const uniswap = (name) => createRequire(import.meta.url)(`@uniswap/${name}.json`);
/** @param {number | bigint} value @param {number} digits */
const hex = (value, digits = 64) => value.toString(16).padStart(digits, "0");
/** Sorted by kind. @param {string} seed @param {keyof KINDS} kind @returns {Hex} */
export const address = (seed, kind, index = 0) => `0x${seed}${hex(KINDS[kind], 8)}${hex(index, 8)}`;
/** @param {Hex} to @param {number} amount */
export const transfer = (to, amount) => encodeFunctionData({ abi: erc20Abi, functionName: "transfer", args: [to, BigInt(amount)] });
/** Of the pool's own asset, and of the token. @param {number} pool */
const reserves = (pool) => [BigInt(1_000 + pool) * COIN, BigInt(5_000 + 3 * pool) * COIN];

/** Accounts, one ERC-20 token, and Uniswap V2 pools. @param {Pick<World, "seed" | "accounts" | "pools">} world @param {Hex[]} senders */
export function alloc({ seed, accounts, pools }, senders) {
  const [pair, erc20] = [uniswap("v2-core/build/UniswapV2Pair").evm, uniswap("v2-core/build/ERC20").evm];
  const [token, bytecodeHash] = [address(seed, "token"), keccak256(`0x${pair.bytecode.object}`)];
  /** @type {Record<string, object>} */
  const state = {};
  for (let index = 0; index < accounts; index++) state[address(seed, "account", index)] = { balance: toHex(index + 1) };
  for (const sender of senders) state[sender] = { balance: toHex(1_000n * COIN) };
  const holdings = senders.map((sender) => [keccak256(`${pad(sender)}${hex(1)}`), `0x${hex(COIN)}`]);
  state[token] = { balance: "0x0", code: `0x${erc20.deployedBytecode.object}`, storage: Object.fromEntries(holdings) };
  for (let pool = 0; pool < pools; pool++) {
    const salt = keccak256(concat([address(seed, "asset", pool), token]));
    const [assets, tokens] = reserves(pool);
    state[getCreate2Address({ from: address(seed, "factory"), salt, bytecodeHash })] = {
      balance: "0x0",
      code: `0x${pair.deployedBytecode.object}`,
      storage: { [`0x${hex(8)}`]: `0x${hex((tokens << 112n) | assets)}` },
    };
  }
  return state;
}

/**
 * Each makes one read, of the item that `pick` chooses. Calldata is joined by hand, to keep the client cheap.
 * @type {Record<string, (world: World & Blocks, pick: (count: number) => number) => Read>}
 */
export const READS = {
  eth_getBalance({ seed, accounts }, pick) {
    const index = pick(accounts);
    return { params: [address(seed, "account", index), "latest"], isRight: (wei) => Number(wei) === index + 1 };
  },
  eth_call({ seed, pools, router }, pick) {
    const [pool, sold] = [pick(pools), BigInt(Math.ceil(Math.random() * 1e15))];
    const [assets, tokens] = reserves(pool);
    const bought = (997n * sold * tokens) / (1_000n * assets + 997n * sold);
    const path = [address(seed, "asset", pool), address(seed, "token")].map((token) => hex(BigInt(token))).join("");
    return {
      params: [{ to: router, data: `${GET_AMOUNTS_OUT}${hex(sold)}${hex(64)}${hex(2)}${path}` }, "latest"],
      isRight: (amounts) => amounts === `0x${hex(32)}${hex(2)}${hex(sold)}${hex(bought)}`,
    };
  },
  eth_estimateGas({ seed, accounts, holder, payments }, pick) {
    const index = pick(accounts);
    const data = `${TRANSFER}${hex(BigInt(address(seed, "account", index)))}${hex(1)}`;
    // A first token costs 17,100 gas more. Estimates may have a margin.
    const least = index < payments.length ? 34_000 : 51_100;
    return { params: [{ from: holder, to: address(seed, "token"), data }, "latest"], isRight: (gas) => gas > least && gas < 1.1 * least };
  },
  eth_getTransactionReceipt({ payments }, pick) {
    const index = pick(payments.length);
    return { params: [payments[index]], isRight: ({ status, logs }) => status === "0x1" && isPayment(logs, payments, index) };
  },
  eth_getLogs({ seed, payments, fromBlock, toBlock }, pick) {
    const index = pick(payments.length);
    const topics = [TRANSFER_EVENT, null, pad(address(seed, "account", index))];
    return { params: [{ address: address(seed, "token"), fromBlock, toBlock, topics }], isRight: (logs) => isPayment(logs, payments, index) };
  },
};

/** @param {any[]} logs @param {Hex[]} payments @param {number} index */
const isPayment = (logs, payments, index) =>
  logs.length === 1 && logs[0].transactionHash === payments[index] && Number(logs[0].data) === index + 1;
