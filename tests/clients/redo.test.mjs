// What a redo keeps: each revoked transaction's place and result, and its nonce even if it can no longer run.
// @ts-check

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { decodeErrorResult, keccak256, parseEther } from "viem";
import { openSocket } from "./socket.mjs";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "2", "--slot-ms", "2000");
const { calldata, eventually, newCounter, newUser, reached, rpc, socketUrl } = await import("./support.mjs");
const { paused, reorg, skip } = await import("./tools/operator.mjs");

/** The receipt that a redo gives in place of this one. @param {any} old */
const redone = (old) =>
  eventually(async () => {
    const receipt = await rpc(1, "eth_getTransactionReceipt", old.transactionHash).catch(() => null);
    return receipt?.blockHash !== old.blockHash && receipt;
  });

test("with no competitor, revoked transactions keep their block number, timestamp, gas and logs", { skip }, async () => {
  const [to, alice, bob] = [await newCounter(1), await newUser(1), await newUser(1)];
  /** @param {any} receipt */
  const facts = async ({ blockNumber, status, gasUsed, logs }) => {
    await reached("latest", blockNumber);
    const { timestamp } = await rpc(1, "eth_getBlockByNumber", blockNumber, false);
    return { blockNumber, timestamp, status, gasUsed, data: logs[0].data };
  };
  const add = { to, data: calldata("add", 1n) };
  await reached("latest", BigInt(await rpc(1, "eth_blockNumber")) + 3n);
  const [receipts, before] = /** @type {any[][]} */ ([[], []]);
  for (const nonce of [0, 1]) {
    receipts.push(await rpc(1, "eth_sendRawTransactionSync", await alice.sign(nonce, add)));
    before.push(await facts(receipts[nonce]));
  }

  // It abandons empty slots before theirs too.
  await reorg(4);
  await rpc(1, "eth_sendRawTransactionSync", await bob.sign(0, add));
  assert.deepEqual(await Promise.all(receipts.map(async (old) => facts(await redone(old)))), before);
});

test("a payment that a reorg leaves without funds fails in its place, and its nonce stays used", { skip }, async (t) => {
  const [{ sign, address }, value] = [await newUser(1), parseEther("0.6")];
  await reached("finalized", BigInt(await rpc(1, "eth_blockNumber")) + 1n);
  const socket = await openSocket(socketUrl(1));
  t.after(socket.close);
  const revisions = await socket.subscribe("flotilla_revisions", {});
  const [sends, receipts] = [[await sign(0), await sign(1, { value }), await sign(2)], /** @type {any[]} */ ([])];
  for (const raw of sends) receipts.push(await rpc(1, "eth_sendRawTransactionSync", raw));

  await reorg(3, await sign(0, { value }));
  const [failed, next, hash] = [await redone(receipts[1]), await redone(receipts[2]), keccak256(sends[1])];
  assert.deepEqual([failed.status, failed.gasUsed, failed.blockNumber, next.status], ["0x0", "0x0", receipts[1].blockNumber, "0x1"]);
  assert.equal(await rpc(1, "eth_getTransactionCount", address, "pending"), "0x3");
  assert.deepEqual(await rpc(1, "eth_sendRawTransactionSync", sends[1], null, { resend: true }), failed);
  const revised = await eventually(() => revisions.flat().find((item) => item.transactionHash === hash));
  assert.deepEqual([revised.status, revised.dropped], ["0x0", undefined]);

  await reached("finalized", failed.blockNumber);
  const { state, revisions: lost } = await rpc(1, "flotilla_getTransactionStatus", hash);
  assert.deepEqual([state, lost], ["final", 1]);
  const trace = await rpc(1, "debug_traceTransaction", hash, { tracer: "callTracer" });
  assert.deepEqual([trace.gasUsed, trace.error, trace.insufficientFunds], ["0x0", "execution reverted", true]);
  assert.deepEqual(decodeErrorResult({ data: trace.output }).args, ["revoked by a reorg, and could not run again"]);
});

test("while a redo waits for chain nodes in a slot that has grown old, a stranger's payments go on", { skip }, async () => {
  const [alice, bob] = [await newUser(1), await newUser(1)];
  await rpc(1, "eth_sendRawTransactionSync", await bob.sign(0, { to: bob.address }));
  await reached("latest", BigInt(await rpc(1, "eth_blockNumber")) + 2n);
  // It reads the balance of the account that `prevrandao` names, which is another on each branch.
  const old = await rpc(1, "eth_sendRawTransactionSync", await alice.sign(0, { to: undefined, data: "0x4431" }));
  await paused("chain", async () => {
    await reorg(1);
    await sleep(15_000);
    const passed = await rpc(1, "eth_sendRawTransactionSync", await bob.sign(1, { to: bob.address }));
    assert.equal(passed.blockNumber, old.blockNumber);
  });
  const { blockNumber, status } = await redone(old);
  assert.deepEqual([blockNumber, status], [old.blockNumber, "0x1"]);
});

/**
 * Redoes calls with these gas limits, which wasted 2.2 million gas at once and now run `spin` until their gas runs out.
 * One more call follows them, which always did that, and must keep its result.
 * @param {string} spin @param {bigint[]} limits
 */
async function redoTurned(spin, limits) {
  const [alice, bob, flag] = [await newUser(1), await newUser(1), (0xf000 + limits.length).toString(16)];
  await reached("finalized", BigInt(await rpc(1, "eth_blockNumber")) + 1n);
  const call = (/** @type {string} */ isSlow, /** @type {bigint} */ gas) => ({ to: undefined, data: `0x${isSlow}6013575f5f5f5f6009622191c0fa00${spin}`, gas });
  const calls = [...limits.map((gas) => call(`61${flag}31`, gas)), call("62000001", 4_500_000n)];
  const sends = await Promise.all(calls.map((fields, nonce) => alice.sign(nonce, fields)));
  const receipts = /** @type {any[]} */ ([]);
  // Ten at a time, so that the first are not final before the reorg.
  while (sends.length) receipts.push(...(await Promise.all(sends.splice(0, 10).map((raw) => rpc(1, "eth_sendRawTransactionSync", raw)))));

  await reorg(4, await bob.sign(0, { to: `0x${flag.padStart(40, "0")}`, value: 1n }));
  const [began, slow, results] = [Date.now(), receipts.pop(), /** @type {{ failed: boolean, after: number }[]} */ ([])];
  for (const old of receipts) results.push({ failed: (await redone(old)).gasUsed === "0x0", after: Date.now() - began });
  assert.equal((await redone(slow)).gasUsed, slow.gasUsed, "it does what it did before");
  return results;
}

test("calls that burned their gas at once, and now spin, fail once others' gas has spent a redo's budget", { skip }, async () => {
  const multiply = "5b60015f5260026020525f196040526001606052" + "5b5f5f60805f60075afa50602756";
  // The second half stay within their gas, so only their time can fail them.
  const results = await redoTurned(multiply, [...Array(50).fill(16_000_000n), ...Array(50).fill(4_500_000n)]);
  assert.ok(results[99].failed && results[99].after < 120_000, `the redo took ${results[99].after} ms`);
});

test("CPU time alone spends that budget too, and the rest of the redo is then cut short", { skip }, async () => {
  // BLAKE2 takes the longest for its gas. Each call is allowed 22 ms, so these spend the 2 s wherever one takes over 32.
  const results = await redoTurned("5b6080600253" + "5b5f5f60d55f60095afa50601956", Array(200).fill(4_500_000n));
  const { failed, after } = results[199];
  assert.ok(failed && after < 15_000, `the redo took ${after} ms, and failed ${results.filter((it) => it.failed).length} calls`);
});
