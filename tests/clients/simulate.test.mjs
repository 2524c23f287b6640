// @ts-check

import assert from "node:assert/strict";
import { test } from "node:test";
import { encodeFunctionData, parseAbi, toHex } from "viem";
import { call, system } from "./contracts.mjs";
import { Counter, SYSTEM, ask, calldata, chainId, failure, httpUrl, newCounter, newUser, reached, rpc } from "./support.mjs";

const [near, far, { client, address: from }] = [await newCounter(1), await newCounter(2), await newUser(1)];
const addBoth = { from, to: near, data: calldata("addBoth", BigInt(chainId(2)), far, 1n, 10n) };

test("viem simulates blocks whose calls build on each other across chains, and nothing is kept", async () => {
  const both = { account: from, to: near, abi: Counter.abi, functionName: "addBoth", args: [BigInt(chainId(2)), far, 1n, 10n] };
  const unlucky = { ...both, functionName: "add", args: [13n] };
  const time = 4_000_000_000n;
  const [first, second] = await client.simulateBlocks({ blocks: [{ calls: [both, unlucky] }, { blockOverrides: { time }, calls: [both] }] });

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

test("traceTransfers shows the payments that stood, on both chains and in order with the logs", async () => {
  /** @param {bigint} amount */
  const payFar = (amount) => ({ ...call(system, "callOn", BigInt(chainId(2)), far, calldata("add", amount)), from, value: "0x9" });
  const [{ calls }] = await rpc(1, "eth_simulateV1", { traceTransfers: true, blockStateCalls: [{ calls: [payFar(1n), payFar(13n)] }] });
  const coin = `0x${"ee".repeat(20)}`;
  const [[paid], [received, ...emitted]] = [calls[0].logs, calls[0].remoteLogs];
  assert.deepEqual([paid.address, BigInt(paid.topics[1]), Number(paid.data)], [coin, BigInt(from), 9]);
  assert.deepEqual([received.address, BigInt(received.topics[2]), Number(received.data)], [coin, BigInt(far), 9]);
  assert.deepEqual(emitted.map((/** @type {any} */ log) => log.address), [far, far]);
  assert.deepEqual([calls[1].logs, calls[1].remoteLogs], [[], []]);
});

test("validation enforces fees, nonces and the declaration, and limits are refused", async () => {
  /** @param {object} only */
  const validated = (only) => ({ validation: true, blockStateCalls: [{ calls: [only] }] });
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
  ];
  for (const [code, request] of refused) assert.equal((await failure(1, "eth_simulateV1", request)).code, code);
});

const SCRATCH = `0x${"77".repeat(20)}`;

test("a state override replaces what earlier blocks wrote too", async () => {
  // Returns slot 1, and then stores 42 there.
  const code = "0x6001545f52602a60015560205ff3";
  const [calls, state] = [[{ to: SCRATCH }], { [toHex(2, { size: 32 })]: toHex(7, { size: 32 }) }];
  const blockStateCalls = [{ stateOverrides: { [SCRATCH]: { code } }, calls }, { calls }, { stateOverrides: { [SCRATCH]: { state } }, calls }];
  const blocks = await rpc(1, "eth_simulateV1", { blockStateCalls }, "latest");
  assert.deepEqual(blocks.map((/** @type {any} */ block) => Number(block.calls[0].returnData)), [0, 42, 0]);
});

test("BLOCKHASH gives the parent's evmHash in simulated blocks, and in a call with the next number", async () => {
  const [stateOverrides, calls] = [{ [SCRATCH]: { code: "0x60014303405f5260205ff3" } }, [{ to: SCRATCH }]];
  const { number, evmHash } = await rpc(1, "eth_getBlockByNumber", "finalized", false);
  for (const base of [number, "latest"]) {
    const blocks = await rpc(1, "eth_simulateV1", { blockStateCalls: [{ stateOverrides, calls }, { calls }, { calls }] }, base);
    let parent = await rpc(1, "eth_getBlockByHash", blocks[0].parentHash, false);
    for (const block of blocks) {
      assert.deepEqual([block.parentHash, block.calls[0].returnData], [parent.hash, parent.evmHash]);
      parent = block;
    }
  }
  assert.equal(await rpc(1, "eth_call", calls[0], number, stateOverrides, { number: toHex(BigInt(number) + 1n) }), evmHash);
});

test("a call may find each of thousands of cold keys only from the one before", async () => {
  // For i from 1,500 down, reads the slot at the hash of i, and fails if that is not empty.
  const stateOverrides = { [SCRATCH]: { code: "0x6105dc5b805f5260205f20545f576001900380600357" } };
  assert.equal(await rpc(1, "eth_call", { to: SCRATCH }, "latest", stateOverrides), "0x");
});

test("a costly call that walks a long list gets its answer at an older block", async () => {
  // Slot i holds i - 1, from 600 down.
  const { contractAddress: to, blockNumber } = await client.sendTransactionSync({ data: "0x6102585b6001810380915580600357" });
  await reached("finalized", blockNumber + 8n);
  // It makes 140,000 hashes, and reads 1,000 slots as above. Then it follows the list, and returns its length.
  const code = "0x620222e05b805f5260205f205060019003806004576103e85b805f5260205f20545f5760019003806018576102585b90600101905480602e57505f5260205ff3";
  assert.equal(Number(await rpc(1, "eth_call", { to }, toHex(blockNumber), { [String(to)]: { code } })), 600);
  assert.ok(Number(await rpc(1, "eth_estimateGas", { to }, toHex(blockNumber), { [String(to)]: { code } })) > 12_000_000);
});

test("a `run` that leaves its signer one and a half fees has an estimate", async () => {
  const abi = parseAbi(["function run((uint256, address, uint256, bytes)[])"]);
  const [{ address: from, sign }, payee] = [await newUser(1), (await newUser(1)).address];
  const price = BigInt(await rpc(1, "eth_gasPrice"));
  /** @param {bigint} left */
  const sweep = (left) => encodeFunctionData({ abi, args: [[[BigInt(chainId(1)), payee, 10n ** 18n - left, "0x"]]] });
  /** @param {string} data */
  const estimate = (data) => ask(httpUrl(1), "eth_estimateGas", { from, to: SYSTEM, data, maxFeePerGas: `0x${(2n * price).toString(16)}` });
  const gas = BigInt((await estimate(sweep(10n ** 7n * price))).result) + 1_000n;
  const data = sweep((gas * price * 3n) / 2n);
  const { error } = await estimate(data);
  assert.equal((await rpc(1, "eth_sendRawTransactionSync", await sign(0, { to: SYSTEM, data, gas, maxFeePerGas: 2n * price }))).status, "0x1");
  assert.equal(error, undefined);
});

test("a block's calls share its gas limit", async () => {
  /** @param {number} count @param {object} fields @param {boolean} validation */
  const simulate = (count, fields, validation) => {
    const block = { blockOverrides: { gasLimit: toHex(50_000) }, calls: Array(count).fill({ from, to: from, maxFeePerGas: toHex(10 ** 9), ...fields }) };
    return ask(httpUrl(1), "eth_simulateV1", { blockStateCalls: [block, block], validation });
  };
  for (const validation of [true, false]) {
    for (const [fields, code] of /** @type {const} */ ([[{}, -38013], [{ gas: toHex(21_000) }, -38015]])) {
      assert.equal(Number((await simulate(2, fields, validation)).result[1].gasUsed), 42_000);
      assert.equal((await simulate(3, fields, validation)).error?.code, code);
    }
  }
});

test("validation and estimates refuse what a send would, for its expiry or its gas", async () => {
  /** @param {number} at */
  const expiring = (at) => ({ from, to: from, accessList: [{ address: toHex(0xf109, { size: 20 }), storageKeys: [toHex(at, { size: 32 })] }] });
  const maxFeePerGas = await rpc(1, "eth_gasPrice");
  /** @param {object} only */
  const validated = (only) => ({ validation: true, blockStateCalls: [{ calls: [{ ...only, maxFeePerGas }] }] });
  const live = expiring(Date.now() + 3_600_000);
  assert.equal((await rpc(1, "eth_simulateV1", validated(live)))[0].calls[0].status, "0x1");
  assert.ok(Number(await rpc(1, "eth_estimateGas", live)) > 21_000);

  assert.match((await failure(1, "eth_simulateV1", validated(expiring(1)))).message, /expired/);
  for (const method of ["eth_estimateGas", "eth_fillTransaction"]) assert.match((await failure(1, method, expiring(1))).message, /expired/);
  assert.match((await failure(1, "eth_simulateV1", validated({ ...live, gas: toHex(20_000_000) }))).message, /gas limit too high/);
});
