// @ts-check

import assert from "node:assert/strict";
import { test } from "node:test";
import { toHex } from "viem";
import { Counter, calldata, chainId, failure, newCounter, newUser, rpc } from "./support.mjs";

const [near, far, { client, address: from }] = [await newCounter(1), await newCounter(2), await newUser(1)];
const addBoth = { from, to: near, data: calldata("addBoth", BigInt(chainId(2)), far, 1n, 10n) };

test("viem simulates blocks whose calls build on each other across chains, and nothing is kept", async () => {
  const call = { account: from, to: near, abi: Counter.abi, functionName: "addBoth", args: [BigInt(chainId(2)), far, 1n, 10n] };
  const unlucky = { ...call, functionName: "add", args: [13n] };
  const time = 4_000_000_000n;
  const [first, second] = await client.simulateBlocks({ blocks: [{ calls: [call, unlucky] }, { blockOverrides: { time }, calls: [call] }] });

  const outcomes = [...first.calls, ...second.calls].map(({ status, result }) => [status, result]);
  assert.deepEqual(outcomes, [["success", 10n], ["failure", undefined], ["success", 20n]]);
  assert.match(String(first.calls[1]?.error), /unlucky/);
  assert.deepEqual([second.parentHash, second.number, second.timestamp], [first.hash, BigInt(first.number ?? 0) + 1n, time]);
  assert.deepEqual(first.calls[0]?.logs?.map((log) => [log.address, log.logIndex]), [[near, 0], [near, 1]]);
  assert.equal(Number(await rpc(2, "eth_call", { to: far, data: calldata("count") }, "latest")), 0);
});

test("a call may name another home chain, and skipped blocks are filled in", async () => {
  const base = await rpc(1, "eth_getBlockByNumber", "finalized", false);
  const read = { chainId: toHex(chainId(2)), to: far, data: calldata("count") };
  const [{ calls }] = await rpc(1, "eth_simulateV1", { blockStateCalls: [{ calls: [addBoth, read] }] }, "latest");
  assert.equal(Number(calls[1].returnData), 10);
  assert.deepEqual(calls[0].remoteLogs.map((/** @type {any} */ log) => Number(log.chainId)), [chainId(2), chainId(2)]);

  const later = { blockOverrides: { number: toHex(Number(base.number) + 3) }, calls: [{ from, to: from }] };
  const blocks = await rpc(1, "eth_simulateV1", { blockStateCalls: [later], returnFullTransactions: true }, base.number);
  assert.deepEqual([blocks.length, blocks[0].parentHash, blocks[2].transactions[0].from], [3, base.hash, from.toLowerCase()]);
});

test("validation enforces fees, nonces and the declaration, and limits are refused", async () => {
  /** @param {object} call */
  const validated = (call) => ({ validation: true, blockStateCalls: [{ calls: [call] }] });
  const paid = { ...addBoth, maxFeePerGas: await rpc(1, "eth_gasPrice") };
  assert.match((await rpc(1, "eth_simulateV1", validated(paid)))[0].calls[0].error.message, /is not declared/);
  /** @type {[number, object][]} */
  const refused = [
    [-38012, validated(addBoth)],
    [-38011, validated({ ...paid, nonce: "0x1" })],
    [-38014, validated({ ...paid, value: toHex(10n ** 30n) })],
    [-38020, { blockStateCalls: [{ blockOverrides: { number: "0x0" } }] }],
    [-38021, { blockStateCalls: [{}, { blockOverrides: { time: "0x1" } }] }],
    [-38026, { blockStateCalls: [{ blockOverrides: { number: "0xffffffffffffffff" } }] }],
    [-38026, { blockStateCalls: [{ calls: Array(1025).fill({ to: from }) }] }],
    [-32602, { blockStateCalls: [], traceTransfers: true }],
  ];
  for (const [code, request] of refused) assert.equal((await failure(1, "eth_simulateV1", request)).code, code);
});
