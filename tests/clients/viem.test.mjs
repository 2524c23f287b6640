// @ts-check

import assert from "node:assert/strict";
import { test } from "node:test";
import { http, parseAbi, parseEventLogs, toHex, webSocket } from "viem";
import {
  Counter, FAUCET, SYSTEM, calldata, chainId, connect, eventually, httpUrl, newCounter, newUser, reached, rpc, socketUrl,
} from "./support.mjs";

const { abi } = Counter;

test("viem deploys, estimates, sends, waits, reads and filters", async () => {
  const { client } = await newUser(1);
  const deployed = await client.waitForTransactionReceipt({ hash: await client.deployContract(Counter) });
  const address = deployed.contractAddress ?? assert.fail();
  const filter = await client.createContractEventFilter({ abi, address, eventName: "Added" });

  const { request, result } = await client.simulateContract({ abi, address, functionName: "add", args: [5n] });
  const receipt = await client.waitForTransactionReceipt({ hash: await client.writeContract(request), confirmations: 2 });

  assert.deepEqual([result, receipt.status], [5n, "success"]);
  assert.equal(await client.readContract({ abi, address, functionName: "count" }), 5n);
  const events = await client.getContractEvents({ abi, address, eventName: "Added", fromBlock: deployed.blockNumber });
  assert.deepEqual(events.map((event) => event.transactionHash), [receipt.transactionHash]);
  assert.deepEqual(await client.getFilterChanges({ filter }), events);
  await assert.rejects(client.simulateContract({ abi, address, functionName: "add", args: [2000n] }), /TooMuch/);
});

test("viem batches over HTTP and subscribes over a WebSocket", async () => {
  const address = await newCounter(1);
  const batching = connect(1, FAUCET, http(httpUrl(1), { batch: true }));
  const live = connect(1, FAUCET, /** @type {any} */ (webSocket(socketUrl(1), { reconnect: false })));
  /** @type {bigint[]} */
  const heads = [];
  /** @type {unknown[]} */
  const counts = [];
  live.watchContractEvent({ abi, address, eventName: "Added", onLogs: (logs) => counts.push(...logs.map((log) => /** @type {any} */ (log).args.count)) });
  live.watchBlocks({ onBlock: (block) => heads.push(block.number) });
  await eventually(() => heads.length > 0);

  for (const amount of [1n, 2n]) await batching.sendTransactionSync({ to: address, data: calldata("add", amount) });

  await eventually(() => counts.length === 2 && heads.length > 2);
  (await /** @type {any} */ (live.transport).getRpcClient()).close();
  assert.deepEqual(counts, [1n, 3n]);
  assert.deepEqual(heads.slice(0, 3), [0n, 1n, 2n].map((step) => heads[0] + step));
});

test("viem sends each transaction type, EIP-7702 included", async () => {
  const { client, address } = await newUser(1);
  for (const type of /** @type {const} */ (["legacy", "eip2930", "eip1559"])) {
    const { transactionHash: hash } = await client.sendTransactionSync({ to: FAUCET.address, type });
    assert.equal((await client.getTransaction({ hash })).type, type);
  }
  const authorization = await client.signAuthorization({ contractAddress: await newCounter(1), executor: "self" });
  await client.sendTransactionSync({ to: address, data: calldata("add", 9n), authorizationList: [authorization] });
  assert.equal(await client.readContract({ abi, address, functionName: "count" }), 9n);
});

test("a call across chains is declared, sent, seen on both, journalled, traced and final", async () => {
  const [near, far, { client, address }] = [await newCounter(1), await newCounter(2), await newUser(1)];
  const call = { to: near, data: calldata("addBoth", BigInt(chainId(2)), far, 3n, 4n) };
  assert.equal((await client.call(call)).data, toHex(4, { size: 32 }));
  await assert.rejects(client.estimateGas(call), /is not declared/);

  const { accessList } = await client.createAccessList(call);
  const home = await client.sendTransactionSync({ ...call, accessList });

  const [hash, farClient] = [home.transactionHash, connect(2, FAUCET)];
  const away = await farClient.waitForTransactionReceipt({ hash });
  assert.deepEqual([away.from, away.gasUsed, away.blockNumber], [SYSTEM, 0n, home.blockNumber]);
  assert.deepEqual(parseEventLogs({ abi, logs: away.logs }).map((log) => log.address), [far, far]);
  assert.equal((await rpc(2, "eth_getTransactionByHash", hash)).signer, address.toLowerCase());
  assert.equal(await farClient.readContract({ abi, address: far, functionName: "count" }), 4n);

  const [crossing, ...others] = await rpc(3, "flotilla_getJournal", hash);
  assert.deepEqual([crossing.fromChain, crossing.toChain, crossing.to, others], [chainId(1), chainId(2), far, []]);
  assert.deepEqual(crossing.writes, [{ address: far, slot: toHex(0, { size: 32 }), value: toHex(4, { size: 32 }) }]);

  const trace = await rpc(2, "debug_traceTransaction", hash, { tracer: "callTracer" });
  assert.equal(BigInt(trace.gasUsed), home.gasUsed);
  assert.deepEqual([trace.calls[0].to, trace.calls[0].calls[0].chainId], [SYSTEM, toHex(chainId(2))]);

  await reached("finalized", home.blockNumber);
  assert.deepEqual(await rpc(3, "flotilla_getTransactionStatus", hash), {
    state: "final", slot: Number(home.blockNumber), chains: [chainId(1), chainId(2)], revisions: 0,
  });
});

test("a trace shows which leg failed and why, and the failed leg's chain shows nothing", async () => {
  const [near, far, { client }] = [await newCounter(1), await newCounter(2), await newUser(1)];
  const legs = [[BigInt(chainId(1)), near, 0n, calldata("add", 1n)], [BigInt(chainId(2)), far, 0n, calldata("add", 13n)]];
  const run = parseAbi(["function run((uint256, address, uint256, bytes)[])"]);

  const hash = await client.writeContract({ abi: run, address: SYSTEM, args: [/** @type {any} */ (legs)], gas: 300_000n, functionName: "run" });

  assert.equal((await client.waitForTransactionReceipt({ hash })).status, "reverted");
  assert.equal(await rpc(2, "eth_getTransactionReceipt", hash), null);
  const { calls } = await rpc(1, "debug_traceTransaction", hash, { tracer: "callTracer" });
  assert.deepEqual(calls.map((/** @type {any} */ leg) => [Number(leg.chainId), leg.revertReason]), [
    [chainId(1), undefined],
    [chainId(2), "unlucky"],
  ]);
});

test("a trace in the middle of a busy frame starts from the state that the transaction saw", async () => {
  const [to, { sign }] = [await newCounter(1), await newUser(1)];
  const signed = await Promise.all(Array.from({ length: 30 }, (_, nonce) => sign(nonce, { to, data: calldata("add", 1n) })));
  const receipts = await Promise.all(signed.map((raw) => rpc(1, "eth_sendRawTransactionSync", raw)));
  for (const [index, { transactionHash }] of receipts.entries()) {
    const trace = await rpc(1, "debug_traceTransaction", transactionHash, { tracer: "callTracer" });
    assert.equal(Number(trace.output), index + 1);
  }
});
