// The call tracer and overrides, against what geth's source says of them.
// @ts-check

import assert from "node:assert/strict";
import { test } from "node:test";
import { concat, encodeFunctionData, parseAbi, toHex } from "viem";
import { SYSTEM, blockOfLargeTraces, calldata, chainId, compile, failure, newCounter, newUser, rpc } from "./support.mjs";

const { abi, bytecode } = compile("Probe");
const tracer = "callTracer";
const HEIR = "0x00000000000000000000000000000000000dead1";
const { client, key, address: from } = await newUser(1);
const to = (await client.sendTransactionSync({ data: bytecode })).contractAddress;

/** @param {string} functionName @param {unknown[]} args */
const probe = (functionName, ...args) => ({ to, data: encodeFunctionData({ abi, functionName, args }) });
/** @param {any} frame @returns {any[]} */
const flatten = (frame) => [frame, ...(frame.calls ?? []).flatMap(flatten)];
/** @param {bigint | number} value */
const word = (value) => toHex(value, { size: 32 });

test("a trace shows SELFDESTRUCT, no address for a failed CREATE, and the logs that were kept", async () => {
  await client.sendTransactionSync(probe("step", 9n, false));
  const { transactionHash, logs } = await client.sendTransactionSync({ ...probe("wander", HEIR), value: 777n });
  /** @param {object} tracerConfig */
  const trace = async (tracerConfig) => flatten(await rpc(1, "debug_traceTransaction", transactionHash, { tracer, tracerConfig }));

  const frames = await trace({ withLog: true });

  assert.equal(frames.map((frame) => frame.type).join(" "), "CALL CALL CALL CALL CREATE CREATE SELFDESTRUCT");
  const [stillborn, forwarder, sweep] = frames.slice(4);
  assert.deepEqual([stillborn.to, stillborn.revertReason], [undefined, "never"]);
  assert.deepEqual(sweep, {
    type: "SELFDESTRUCT", chainId: toHex(chainId(1)), from: forwarder.to, to: HEIR, value: toHex(777), gas: "0x0", gasUsed: "0x0", input: "0x",
  });
  /** @param {number} nth @param {string} position */
  const shown = (nth, position) => ({ address: to, topics: logs[nth].topics, data: logs[nth].data, index: toHex(logs[nth].logIndex), position });
  const none = undefined;
  assert.deepEqual(frames.map((frame) => frame.logs), [[shown(0, "0x0"), shown(2, "0x2")], none, none, [shown(1, "0x0")], none, none, none]);
  assert.deepEqual((await trace({ withLog: true, onlyTopCall: true })).map((frame) => frame.logs), [[shown(0, "0x0"), shown(2, "0x0")]]);
  assert.ok((await trace({})).every((frame) => !frame.logs));
});

/**
 * A frame on another chain stays, as an empty call of the system contract, only if it leads to this one.
 * @param {number} chain @param {any} frame @returns {any}
 */
function shareOf(chain, { calls = [], ...frame }) {
  const kept = calls.map((/** @type {any} */ call) => shareOf(chain, call)).filter(Boolean);
  const nested = kept.length > 0 && { calls: kept };
  if (Number(frame.chainId) === chainId(chain)) return { ...frame, ...nested };
  const { gas, gasUsed, error } = frame;
  return nested && { type: "CALL", chainId: toHex(chainId(chain)), from: SYSTEM, to: SYSTEM, value: "0x0", gas, gasUsed, input: "0x", ...(error && { error }), ...nested };
}

test("a block's trace is its chain's share of each transaction it lists, with logs as in each chain's receipts", async () => {
  const [near, far] = [await newCounter(1), await newCounter(2)];
  const [crossing, local] = [await newUser(1), await newUser(2)];
  const accessList = [{ address: SYSTEM, storageKeys: [word(chainId(2))] }];
  const both = { to: near, data: calldata("addBoth", BigInt(chainId(2)), far, 1n, 2n), accessList };
  const blocks = new Set();
  for (let first = 0; first < 16; first += 4) {
    const signed = [0, 1, 2, 3].flatMap((step) => [
      crossing.sign(first + step, both).then((raw) => rpc(1, "eth_sendRawTransactionSync", raw)),
      local.sign(first + step, { to: far, data: calldata("add", step === 2 ? 13n : 5n) }).then((raw) => rpc(2, "eth_sendRawTransactionSync", raw)),
    ]);
    for (const { blockNumber } of await Promise.all(signed)) blocks.add(blockNumber);
  }

  const options = { tracer, tracerConfig: { withLog: true }, timeout: "1m30s" };
  for (const [chain, block] of [1, 2].flatMap((chain) => [...blocks].map((block) => [chain, block]))) {
    const [traces, receipts] = await Promise.all([rpc(chain, "debug_traceBlockByNumber", block, options), rpc(chain, "eth_getBlockReceipts", block)]);
    assert.equal(traces.length, receipts.length);
    for (const [index, { transactionHash: txHash, logs, blockHash }] of receipts.entries()) {
      const whole = await rpc(chain, "debug_traceTransaction", txHash, options);
      assert.deepEqual(traces[index], { txHash, result: shareOf(chain, whole) });
      const traced = flatten(traces[index].result).flatMap((frame) => frame.logs ?? []);
      // A frame's later logs come after those of its calls.
      traced.sort((a, b) => a.index - b.index);
      assert.deepEqual(traced.map((log) => [log.index, log.data]), logs.map((/** @type {any} */ log) => [log.logIndex, log.data]));
      if (index === 0) assert.deepEqual(await rpc(chain, "debug_traceBlockByHash", blockHash, options), traces);
    }
  }
  assert.equal((await failure(1, "debug_traceBlockByNumber", "0xffffff", options)).message, "header not found");
});

test("a trace too large to be whole is refused", async () => {
  const call = probe("shout", 40n);
  assert.equal((await failure(1, "debug_traceCall", call, "latest", { tracer })).code, -32005);
  assert.equal((await rpc(1, "debug_traceCall", call, "latest", { tracer, tracerConfig: { onlyTopCall: true } })).input, call.data);
});

test("a block's trace may pass 64 MiB", async () => {
  const { number, hashes } = await blockOfLargeTraces(3, 200);
  const traces = await rpc(1, "debug_traceBlockByNumber", number, { tracer });
  const calls = (/** @type {string} */ hash) => traces.find((/** @type {any} */ { txHash }) => txHash === hash).result.calls.length;
  assert.deepEqual(hashes.map(calls), [200, 200, 200]);
});

test("what a transaction passes on one chain does not count against another's block trace", async () => {
  await newUser(2, key);
  // It passes 64 KiB 528 times, which leaves none of the limit.
  const { contractAddress: heavy } = await client.sendTransactionSync({ data: "0x7b6102105b5f5f620100005f61dead5afa5060019003806003570000005f52601c6004f3" });
  const identity = toHex(4, { size: 20 });
  const legs = /** @type {any} */ ([[chainId(1), heavy, 0n, "0x"], [chainId(2), identity, 1n, `0x${"01".repeat(64)}`]]);
  const data = encodeFunctionData({ abi: parseAbi(["function run((uint256, address, uint256, bytes)[])"]), args: [legs] });
  const { blockHash, blockNumber, transactionHash, status } = await client.sendTransactionSync({ to: SYSTEM, data });
  assert.equal(status, "success");
  assert.equal((await failure(1, "debug_traceBlockByHash", blockHash, { tracer })).code, -32005);
  const traces = await rpc(2, "debug_traceBlockByNumber", toHex(blockNumber), { tracer });
  const { result } = traces.find((/** @type {any} */ { txHash }) => txHash === transactionHash);
  assert.deepEqual(flatten(result).filter((frame) => frame.to === identity).map((frame) => frame.value), ["0x1"]);
});

test("block overrides apply to calls, estimates and traces", async () => {
  const blockOverrides = { number: "0x1000", time: "0xffffffffff", gasLimit: "0x200000", feeRecipient: HEIR, prevRandao: word(5), baseFeePerGas: "0x6" };
  const expected = concat(Object.values(blockOverrides).map((value) => word(BigInt(value))));
  for (const fee of [{ gasPrice: "0x7" }, { maxPriorityFeePerGas: "0x1" }]) {
    const call = { ...probe("context"), from, ...fee };
    assert.equal(await rpc(1, "eth_call", call, "latest", null, blockOverrides), expected);
    assert.equal((await rpc(1, "debug_traceCall", call, "latest", { tracer, blockOverrides })).output, expected);
  }
  assert.match((await failure(1, "eth_estimateGas", probe("expires", 2n ** 39n), "latest", {}, blockOverrides)).message, /expired/);
});

test("overridden code runs in place of a precompile or the system contract", async () => {
  const returnsSeven = "0x60075f5260205ff3";
  for (const to of [toHex(1, { size: 20 }), SYSTEM]) {
    assert.equal(await rpc(1, "eth_call", { to }, "latest", { [to]: { code: returnsSeven } }), word(7));
  }
});

test("EIP-2935's contract shows the code that it runs, which cannot be overridden", async () => {
  const history = "0x0000F90827F1C53a10cb7A02335B175320002935";
  const [code, { number, evmHash }] = [await rpc(1, "eth_getCode", history, "latest"), await rpc(1, "eth_getBlockByNumber", "latest", false)];
  assert.equal(await rpc(1, "eth_call", { to: HEIR, data: word(BigInt(number)) }, "latest", { [HEIR]: { code } }), evmHash);
  assert.equal((await failure(1, "eth_call", { to: history }, "latest", { [history]: { code: "0x00" } })).code, -32602);
});

test("an option that would have no effect is refused", async () => {
  const call = probe("context");
  const { transactionHash } = await client.sendTransactionSync(call);
  const blocks = [{ blobBaseFee: "0x2" }, { difficulty: "0x1" }, { withdrawals: [] }, { tyme: "0x1" }];
  const options = [
    ...blocks.map((blockOverrides) => ({ blockOverrides })),
    { txIndex: "0x0" }, { enableMemory: true }, { timeout: "soon" }, { tracerConfig: { diffMode: true } }, { tracer: "prestateTracer" },
  ];
  for (const option of options) {
    assert.equal((await failure(1, "debug_traceCall", call, "latest", { tracer, ...option })).code, -32602, JSON.stringify(option));
  }
  assert.equal((await failure(1, "debug_traceTransaction", transactionHash, { tracer, stateOverrides: {} })).code, -32602);
  await rpc(1, "debug_traceTransaction", transactionHash, { tracer, disableStack: true, enableMemory: false, reexec: 128 });
  const spins = { data: "0x5b5f56" };
  assert.equal((await failure(1, "debug_traceCall", spins, "latest", { tracer, timeout: "1ns" })).message, "execution timeout");
});
