// What the tests share: the cluster under test, funded accounts, and one contract.
// @ts-check

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import solc from "solc";
import { createWalletClient, defineChain, encodeFunctionData, http, parseEther, publicActions } from "viem";
import { generatePrivateKey, mnemonicToAccount, privateKeyToAccount } from "viem/accounts";

/** @typedef {import("viem").Hex} Hex */
/** @typedef {{ abi: import("viem").Abi, bytecode: Hex }} Artifact */
/** @typedef {{ result?: any, error?: { code: number, message: string, data?: any } }} Reply */

export const GATEWAY = process.env.FLOTILLA_GATEWAY ?? assert.fail("FLOTILLA_GATEWAY is not set");
export const SYSTEM = "0x000000000000000000000000000000000000f107";
export const FAUCET = mnemonicToAccount(`${"test ".repeat(11)}junk`);
const WAIT_MS = 120_000;

/** @param {number} chain */
export const chainId = (chain) => CHAIN_ID_BASE + chain;
/** @param {number} chain */
export const httpUrl = (chain) => `${GATEWAY}/chain/${chain}`;
/** @param {number} chain */
export const socketUrl = (chain) => httpUrl(chain).replace(/^http/, "ws");

/** @param {string} url @param {unknown} body @returns {Promise<Response>} */
export const post = (url, body) =>
  fetch(url, {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: typeof body === "string" ? body : JSON.stringify(body),
  });

/** @param {string} url @param {string} method @param {unknown[]} params @returns {Promise<Reply>} */
export const ask = async (url, method, ...params) => (await post(url, { jsonrpc: "2.0", id: 1, method, params })).json();

/** The result of a call that must succeed. @param {number} chain @param {string} method @param {unknown[]} params */
export async function rpc(chain, method, ...params) {
  const { result, error } = await ask(httpUrl(chain), method, ...params);
  assert.equal(error, undefined, `${method}: ${JSON.stringify(error)}`);
  return result;
}

const CHAIN_ID_BASE = Number(await eventually(async () => (await ask(httpUrl(1), "eth_chainId")).result)) - 1;

/** The error of a call that must fail. @param {number} chain @param {string} method @param {unknown[]} params */
export async function failure(chain, method, ...params) {
  const { result, error } = await ask(httpUrl(chain), method, ...params);
  return error ?? assert.fail(`${method} succeeded: ${JSON.stringify(result)}`);
}

/** Polls until `probe` gives something. @template T @param {() => T | Promise<T>} probe */
export async function eventually(probe) {
  for (const deadline = Date.now() + WAIT_MS; Date.now() < deadline; await sleep(50)) {
    const value = await probe();
    if (value) return /** @type {Exclude<NonNullable<Awaited<T>>, false>} */ (value);
  }
  assert.fail(`still waiting for ${probe}`);
}

/** @param {"latest" | "safe" | "finalized"} tag @param {bigint | string} slot */
export const reached = (tag, slot) =>
  eventually(async () => BigInt((await rpc(1, "flotilla_getSlot", tag)).slot) >= BigInt(slot));

/** A stock viem client. @param {number} chain @param {import("viem").LocalAccount} account */
export function connect(chain, account, transport = http(httpUrl(chain))) {
  const network = defineChain({
    id: chainId(chain),
    name: `Flotilla ${chain}`,
    nativeCurrency: { name: "Ether", symbol: "ETH", decimals: 18 },
    rpcUrls: { default: { http: [httpUrl(chain)] } },
  });
  return createWalletClient({ account, chain: network, transport, pollingInterval: 100 }).extend(publicActions);
}

/** A new account with one coin on one chain. @param {number} chain */
export async function newUser(chain, key = generatePrivateKey()) {
  const account = privateKeyToAccount(key);
  await connect(chain, FAUCET).sendTransactionSync({ to: account.address, value: parseEther("1") });
  /** Signs without asking the node anything. @param {number} nonce @returns {Promise<Hex>} */
  const sign = (nonce, fields = {}) =>
    account.signTransaction({
      chainId: chainId(chain),
      nonce,
      to: FAUCET.address,
      gas: 200_000n,
      maxFeePerGas: 10n ** 9n,
      maxPriorityFeePerGas: 0n,
      ...fields,
    });
  return { key, account, address: account.address, client: connect(chain, account), sign };
}

/** The contracts of a Solidity file, by name. It may import from npm packages. @param {string} file @returns {Record<string, Artifact>} */
export function compileFile(file) {
  const path = join(import.meta.dirname, file);
  /** @param {string} name */
  const source = (name) => readFileSync(resolve(import.meta.dirname, "node_modules", name.replace(/^@flotilla\/sdk/, "../../..")), "utf8");
  const settings = { optimizer: { enabled: true }, outputSelection: { [path]: { "*": ["abi", "evm.bytecode.object"] } } };
  const input = JSON.stringify({ language: "Solidity", sources: { [path]: { content: source(path) } }, settings });
  const { contracts, errors } = JSON.parse(solc.compile(input, { import: (/** @type {string} */ name) => ({ contents: source(name) }) }));
  assert.ok(contracts?.[path], JSON.stringify(errors));
  return Object.fromEntries(Object.entries(contracts[path]).map(([name, { abi, evm }]) => [name, { abi, bytecode: `0x${evm.bytecode.object}` }]));
}

/** A contract from its file in `contracts/`. @param {string} name */
export const compile = (name) => compileFile(`contracts/${name}.sol`)[name];

export const Counter = compile("Counter");

/** @param {string} functionName @param {unknown[]} args */
export const calldata = (functionName, ...args) => encodeFunctionData({ abi: Counter.abi, functionName, args });

/** @param {number} chain @returns {Promise<Hex>} */
export async function newCounter(chain) {
  const receipt = await connect(chain, FAUCET).sendTransactionSync({ data: Counter.bytecode });
  return receipt.contractAddress ?? assert.fail("no contract was created");
}

/** A block of chain 1 with `count` transactions, each of which passes 64 KiB in each of its `calls`. @param {number} count @param {number} calls */
export async function blockOfLargeTraces(count, calls) {
  const data = /** @type {Hex} */ (`0x7b61${calls.toString(16).padStart(4, "0")}5b5f5f620100005f61dead5afa5060019003806003570000005f52601c6004f3`);
  const { contractAddress: to } = await connect(1, FAUCET).sendTransactionSync({ data });
  const { sign } = await newUser(1);
  /** @param {Hex} raw */
  const send = (raw) => eventually(async () => (await ask(httpUrl(1), "eth_sendRawTransactionSync", raw, null, { resend: true })).result);
  let nonce = 0;
  return eventually(async () => {
    const signed = await Promise.all(Array.from({ length: count }, () => sign(nonce++, { to, gas: 500_000n })));
    const receipts = await Promise.all(signed.map(send));
    const [{ blockNumber: number }] = receipts;
    const block = { number, hashes: receipts.map((receipt) => receipt.transactionHash) };
    return receipts.every((receipt) => receipt.blockNumber === number) ? block : undefined;
  });
}
