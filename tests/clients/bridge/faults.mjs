// Deposits, withdrawals and claims while programs are killed and both sides reorg.
// @ts-check

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { encodeFunctionData, isAddressEqual, keccak256, parseEther } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { call, declaring, system } from "../contracts.mjs";
import { FAUCET, chainId, connect, eventually, reached, rpc } from "../support.mjs";
import { reorg } from "../tools/operator.mjs";
import { COIN, accountOf, allDelivered, anvil, balance, bridge, deposit, listToken, messages, portal, without } from "./network.mjs";

/** @import { Hex } from "viem" */
/** @typedef {{ token: Hex, to: Hex, amount: bigint }} Payment */

const RESERVE = 2n ** 128n;
const first = connect(1, FAUCET);
/** All their money comes over the bridge. */
const users = [1, 7, 33, 64].map((chain) => ({ chain, account: privateKeyToAccount(generatePrivateKey()) }));

/** @param {Payment[]} payments @param {Hex} token @param {Hex} [to] */
const sum = (payments, token, to) =>
  payments.filter((it) => isAddressEqual(it.token, token) && (!to || it.to === to)).reduce((total, { amount }) => total + amount, 0n);

/** @param {bigint} toBlock @returns {Promise<(Payment & { index: bigint })[]>} */
async function withdrawals(toBlock) {
  const events = await first.getContractEvents({ address: bridge.address, abi: bridge.abi, eventName: "Withdrawn", fromBlock: 0n, toBlock });
  return events.map((/** @type {any} */ { args }) => args);
}

/** The portal holds exactly what is bridged, on its way, or withdrawn and unpaid. @param {Hex[]} tokens */
async function checkAssets(tokens) {
  const at = { blockNumber: BigInt((await rpc(1, "flotilla_getSlot", "finalized")).slot) };
  const [queue, delivered] = [await messages(), await bridge.read("delivered", [], at)];
  assert.equal(await bridge.read("queueHash", [], at), await portal.read("queueHash", [delivered]));
  /** @param {Hex} token @returns {Promise<bigint[]>} */
  const supplies = async (token) =>
    token === COIN
      ? [await portal.read("genesisCoin"), RESERVE - (await first.getBalance({ address: bridge.address, ...at }))]
      : Promise.all(users.map(({ chain }) => bridge.read("supplyOn", [chainId(chain), token], at)));
  const bridged = await Promise.all(tokens.map(supplies));
  const unpaid = await Promise.all((await withdrawals(at.blockNumber)).map(async (it) => ({ ...it, amount: it.amount - (await portal.read("paid", [it.index])) })));
  for (const [place, token] of tokens.entries()) {
    const owed = sum(queue.slice(Number(delivered)), token) + sum(unpaid, token);
    assert.equal(await balance(0, token, portal.address), bridged[place].reduce((a, b) => a + b, owed), token);
  }
  return unpaid.filter(({ amount }) => amount > 0n);
}

/** Gives how many final withdrawals were unpaid. @param {Hex[]} tokens */
async function checkAndClaim(tokens) {
  const [unpaid, last] = [await checkAssets(tokens), await portal.read("lastCheckpoint")];
  const number = (await portal.read("isPayable", [last])) ? last : last - 1n;
  const [, , , count] = await portal.read("checkpoints", [number]);
  for (const { index } of unpaid.filter(({ index }) => index < count)) {
    await portal.write("claim", [number, index, ...(await bridge.read("prove", [index, count]))]);
  }
  return unpaid.length;
}

/** Each user withdraws some of each token. A fault may refuse a send. @param {Hex[]} tokens */
const withdrawSome = (tokens) =>
  Promise.all(
    users.map(async ({ chain, account }) => {
      for (const token of tokens) {
        const amount = 1_000_000n + BigInt(chain);
        const data = encodeFunctionData({ abi: bridge.abi, functionName: "withdraw", args: [token, amount, account.address] });
        const request = chain === 1 ? { to: bridge.address, data } : call(system, "callOn", chainId(1), bridge.address, data);
        const value = token === COIN ? amount : 0n;
        await eventually(() => connect(chain, account).sendTransactionSync({ ...request, value, gas: 1_000_000n, accessList: declaring(1) }).catch(() => sleep(200)));
      }
    }),
  );

/**
 * Drops all that it can, and takes the nonce of the first delivery that is not final, so that no redo brings that back.
 * Gives the hash of what took it, if there was such a delivery.
 */
async function reorgFlotilla() {
  const relayer = accountOf("relayer");
  const [rival] = await eventually(async () => {
    const { sealedSlot, finalSlot } = await rpc(1, "flotilla_getStatus");
    const kept = Math.min(sealedSlot, finalSlot + 1);
    const [nonce, next] = await Promise.all([{ blockNumber: BigInt(kept) }, {}].map((at) => first.getTransactionCount({ address: relayer.address, ...at })));
    const competitor = await relayer.signTransaction({ chainId: chainId(1), nonce, to: relayer.address, gas: 21_000n, maxFeePerGas: 10n ** 9n });
    return reorg(sealedSlot - kept, competitor)
      .then(() => [nonce < next && keccak256(competitor)], () => reorg(0).then(() => [false]))
      .catch(() => undefined);
  });
  return rival;
}

export async function survivesFaults() {
  // One takes a fee, and one returns nothing.
  const tokens = [COIN, await listToken(1), await listToken(2)];
  const depositSome = async () => {
    for (const token of tokens) for (const { chain, account } of users) await deposit(token, parseEther("0.5"), chain, account.address);
  };
  const settle = async () => (await allDelivered(), reached("finalized", `${(await rpc(1, "flotilla_getStatus")).openSlot}`));
  await without(["relayer"], depositSome);
  await settle();

  /** @type {((load: Promise<unknown>) => Promise<unknown>)[]} */
  const faults = [
    (load) => without(["relayer"], () => load),
    (load) => without(["attester-0", "attester-3"], () => load.then(allDelivered)),
    (load) => without(["attester-1", "attester-2", "attester-4", "relayer"], () => load),
    async (load) => {
      await load;
      await eventually(async () => {
        await deposit(COIN, 1n, 7, users[1].account.address);
        const before = await portal.read("queueLength");
        await anvil("anvil_reorg", 2, []);
        return (await portal.read("queueLength")) < before;
      });
    },
    async (load) => {
      /** @param {() => Promise<unknown>} feed */
      async function afterDelivery(feed) {
        const before = await bridge.read("delivered");
        await feed();
        const queued = await portal.read("queueLength");
        await eventually(async () => before === queued || (await bridge.read("delivered")) > before);
        const rival = await reorgFlotilla();
        if (!rival) return undefined;
        // A seal just before the reorg moves its fork, and may spare the delivery. The rival then never runs.
        for (let polls = 0; polls < 25; polls++, await sleep(200)) {
          const receipt = await rpc(1, "eth_getTransactionReceipt", rival).catch(() => undefined);
          if (receipt) return receipt;
        }
      }
      const again = () => afterDelivery(() => load.then(() => deposit(COIN, 1n, 7, users[1].account.address)));
      const receipt = (await afterDelivery(async () => {})) || (await eventually(again));
      assert.equal(receipt.status, "0x1", "no reorg took a delivery's nonce");
    },
    () => reorgFlotilla(),
  ];
  for (const fault of faults) {
    const load = Promise.all([depositSome(), withdrawSome(tokens)]);
    await Promise.all([fault(load), load]);
    await checkAndClaim(tokens);
  }

  await settle();
  await eventually(async () => (await checkAndClaim(tokens)) === 0 || sleep(500));
  const [deposited, withdrawn] = [await messages(), await withdrawals(await first.getBlockNumber())];
  assert.ok(withdrawn.length >= faults.length * users.length * tokens.length);
  for (const { chain, account: { address } } of users) {
    for (const token of tokens.slice(1)) assert.equal(await balance(chain, token, address), sum(deposited, token, address) - sum(withdrawn, token, address));
    for (const token of [COIN, tokens[2]]) assert.equal(await balance(0, token, address), sum(withdrawn, token, address));
  }
}
