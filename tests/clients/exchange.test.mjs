// An exchange on chain 2 keeps a book from each feed of each gateway, through reorgs, twins, drops, failures, pauses,
// large batches and a restart. Every book must end with exactly the final deposits. FLOTILLA_SEED chooses the story.
// @ts-check

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { keccak256, parseEther, toHex } from "viem";
import { openSocket } from "./socket.mjs";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "2", "--gateways", "3", "--slot-ms", "1000");
const { FAUCET, SYSTEM, ask, calldata, chainId, connect, eventually, newCounter, newUser, post, reached, rpc } = await import("./support.mjs");
const { paused, reorg, restart, skip, urlAt } = await import("./tools/operator.mjs");

const { FLOTILLA_SEED: seed = "1" } = process.env;
const FATES = /** @type {const} */ (["redone", "twin", "outbid", "unfunded"]);
const ROUNDS = 4;
const BATCH = 200;

let draws = 0;
/** @param {number} count */
const draw = (count) => Number(BigInt(keccak256(toHex(`${seed} ${draws++}`))) % BigInt(count));

/** The deposits that stand after these events, each as its transaction and block. @param {any[]} logs */
function bookOfLogs(logs) {
  /** @type {string[]} */
  const book = [];
  for (const { removed, transactionHash, blockHash } of logs) {
    if (removed) assert.equal(book.pop(), transactionHash + blockHash, "logs are not removed newest first");
    else book.push(transactionHash + blockHash);
  }
  return book.sort();
}

/** The same from first receipts and `flotilla_revisions`. @param {any[]} receipts @param {any[]} revisions */
function bookOfReceipts(receipts, revisions) {
  const last = new Map(receipts.map((receipt) => [receipt.transactionHash, receipt]));
  for (const item of revisions) if (last.has(item.transactionHash)) last.set(item.transactionHash, item);
  return [...last.values()].filter((item) => item.status === "0x1").map((item) => item.transactionHash + item.blockHash).sort();
}

test(`an exchange ends with exactly the final deposits, from every feed (seed ${seed})`, { skip }, async (t) => {
  const [near, address] = [await newCounter(1), await newCounter(2)];
  const accessList = [{ address: SYSTEM, storageKeys: [toHex(chainId(2), { size: 32 })] }];
  const deposits = { 1: { to: near, data: calldata("addBoth", BigInt(chainId(2)), address, 1n, 1n), accessList }, 2: { to: address, data: calldata("add", 1n) } };
  const criteria = { address, topics: [keccak256(toHex("Added(address,uint256,uint256)"))] };
  const users = [];
  for (let nth = 0; nth < ROUNDS * FATES.length; nth++) {
    const home = /** @type {1 | 2} */ (1 + draw(2));
    users.push({ home, ...(await newUser(home)) });
  }
  await reached("finalized", BigInt(await rpc(1, "eth_blockNumber")) + 1n);

  const desks = await Promise.all([0, 2].map(async (gateway) => {
    const socket = await openSocket(urlAt(gateway, 2).replace("http", "ws"));
    t.after(socket.close);
    const [logs, executed] = [await socket.subscribe("logs", criteria), await socket.subscribe("flotilla_executedLogs", criteria)];
    const revisions = await socket.subscribe("flotilla_revisions", {});
    const filters = [(await socket.ask("eth_newFilter", criteria)).result, (await socket.ask("eth_newFilter", criteria)).result];
    const polled = filters.map(() => /** @type {any[]} */ ([]));
    const poll = async () => {
      const batch = filters.map((filter, id) => ({ jsonrpc: "2.0", id, method: "eth_getFilterChanges", params: [filter] }));
      for (const { id, result, error } of await (await post(urlAt(gateway, 2), batch)).json()) polled[id].push(...(result ?? assert.fail(error.message)));
    };
    return { feeds: [logs, executed, ...polled], revisions, poll };
  }));

  /** @param {number} home @param {import("viem").Hex} raw */
  const send = (home, raw) => eventually(async () => (await ask(urlAt(draw(3), home), "eth_sendRawTransactionSync", raw, null, { resend: true })).result);
  /** @param {import("viem").Hex} raw */
  const state = async (raw) => (await rpc(2, "flotilla_getTransactionStatus", keccak256(raw))).state;
  /** How many sealed slots a reorg can abandon, which is fewer just after another. */
  const unfinal = () => eventually(() => rpc(2, "flotilla_getStatus").then(({ sealedSlot, finalSlot }) => Math.min(4, sealedSlot - finalSlot)));
  /** @type {any[]} */
  const receipts = [];
  for (let round = 0; round < ROUNDS; round++) {
    const value = parseEther("0.6");
    const stories = await Promise.all(users.splice(0, FATES.length).map(async ({ home, sign, address: payer }, nth) => {
      // Nonce 0 pays nothing. Its rival pays so much that the gas for the deposit is no longer there.
      const [opening, raw] = [await sign(0), await sign(1, { ...deposits[home], gas: 500_000n, maxFeePerGas: 10n ** 12n })];
      const competing = { redone: [], twin: [opening, raw], outbid: [opening, await sign(1)], unfunded: [await sign(0, { value })] };
      return { home, payer, opening, raw, fate: FATES[nth], competing: competing[FATES[nth]] };
    }));
    receipts.push(...(await Promise.all(stories.map(async ({ home, opening, raw }) => {
      await Promise.all([send(home, opening), send(home, raw)]);
      return rpc(2, "eth_getTransactionReceipt", keccak256(raw));
    }))));
    if (draw(2)) await reached("latest", receipts.at(-1).blockNumber);
    if (draw(2)) await desks[draw(2)].poll();

    // Gateway 2 reads through gateway 0, and would move, closing its subscriptions, if that were away for a second.
    await paused(`gateway-${1 + draw(2)}`, async () => reorg(await unfinal(), ...stories.flatMap(({ competing }) => competing)));
    for (const { home, payer, raw, fate } of stories) {
      await eventually(async () => (await state(raw)) !== "revoked");
      if (fate !== "unfunded") continue;
      await connect(home, FAUCET).sendTransactionSync({ to: payer, value });
      await send(home, raw);
    }
    if (draw(2)) await reorg(Math.min(1 + draw(3), await unfinal()));
    await sleep(draw(1_500));
  }

  // A rival makes a whole batch fail. Sending it again, once gateway 1 has restarted, brings none of it back.
  const { sign, address: payer } = await newUser(2);
  await reached("finalized", BigInt(await rpc(1, "eth_blockNumber")) + 1n);
  const [opening, rival] = [await sign(0), await sign(0, { value: parseEther("0.6") })];
  /** @param {number} first */
  const signBatch = (first) => Promise.all(Array.from({ length: BATCH }, (_, nth) => sign(first + nth, { ...deposits[2], gas: 500_000n, maxFeePerGas: 10n ** 12n })));
  let batch = await signBatch(1);
  const sendBatch = async () => {
    const calls = batch.map((raw, id) => ({ jsonrpc: "2.0", id, method: "eth_sendRawTransactionSync", params: [raw, null, { resend: true }] }));
    const given = /** @type {any[]} */ ([]);
    for (const { id, result } of await (await post(urlAt(draw(3), 2), calls)).json()) given[id] = result;
    for (const [id, raw] of batch.entries()) given[id] ??= await send(2, raw);
    return given;
  };
  await send(2, opening);
  receipts.push(...(await sendBatch()));
  await reorg(await unfinal(), rival);
  await eventually(async () => (await state(batch[BATCH - 1])) !== "revoked");
  await reached("finalized", BigInt(await rpc(1, "eth_blockNumber")) + 1n);

  t.after(await restart("gateway-1"));
  await eventually(async () => (await ask(urlAt(1, 2), "eth_blockNumber").catch(() => undefined))?.result);
  const late = await openSocket(urlAt(1, 2).replace("http", "ws"));
  t.after(late.close);
  const lateRevisions = await late.subscribe("flotilla_revisions", {});
  const lateReceipts = await Promise.all(receipts.map(async ({ transactionHash }) => {
    const { state, chains } = await eventually(async () => (await late.ask("flotilla_getTransactionStatus", transactionHash)).result);
    // A failed entry is only on its home chain.
    if (state === "dropped" || !chains.includes(chainId(2))) return { transactionHash, dropped: true };
    return eventually(async () => (await late.ask("eth_getTransactionReceipt", transactionHash)).result);
  }));
  await connect(2, FAUCET).sendTransactionSync({ to: payer, value: parseEther("0.6") });
  assert.deepEqual(new Set((await sendBatch()).map(({ status }) => status)), new Set(["0x0"]));
  batch = await signBatch(1 + BATCH);
  const fresh = await sendBatch();
  for (const book of [receipts, lateReceipts]) book.push(...fresh);

  for (const { transactionHash } of receipts) {
    await eventually(async () => ["final", "dropped"].includes((await rpc(2, "flotilla_getTransactionStatus", transactionHash)).state));
  }
  const final = bookOfLogs(await rpc(2, "eth_getLogs", { ...criteria, fromBlock: "0x0", toBlock: "finalized" }));
  assert.ok(final.length >= 2 * ROUNDS + BATCH && final.length < receipts.length - BATCH, `${final.length} deposits stand`);
  for (const { feeds, revisions, poll } of desks) {
    await poll();
    for (const feed of feeds) assert.deepEqual(bookOfLogs(feed), final);
    assert.deepEqual(bookOfReceipts(receipts, revisions.flat()), final);
  }
  assert.deepEqual(bookOfReceipts(lateReceipts, lateRevisions.flat()), final, "the restarted gateway's book");
});
