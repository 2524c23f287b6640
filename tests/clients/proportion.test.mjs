// One request of ten times the size takes a gateway about as much CPU time as ten, and memory in proportion.
// @ts-check

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { toHex } from "viem";
import WebSocket from "ws";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "2", "--gateways", "2", "--slot-ms", "1000");
const { FAUCET, chainId, post } = await import("./support.mjs");
const { newLogger } = await import("./logger.mjs");
const { pidsOf, skip, urlAt, within } = await import("./tools/operator.mjs");

let serial = 1_000_000;
const [address, word] = [20, 32].map((size) => () => toHex(serial++, { size }));
/** @template T @param {number} length @param {() => T} make */
const many = (length, make) => Array.from({ length }, make);
/** @param {string} method @param {unknown[]} params */
const call = (method, ...params) => ({ id: 0, method, params });
const to = address();
/** Overrides that make `to` run these instructions `times` times, with the count on its stack. @param {number} times @param {string} body */
const looping = (times, body) => ({ [to]: { code: `0x62${toHex(times, { size: 3 }).slice(2)}5b${body}600190038060045700` } });
const authorization = await FAUCET.signAuthorization?.({ chainId: chainId(1), address: to, nonce: 0 });
const logger = await newLogger();

/** @type {[string, number, (size: number) => unknown][]} */
const INPUTS = [
  ["calls in a batch", 1_000, (size) => many(size, () => call("eth_getBalance", address(), "latest"))],
  ["bytes of call data", 100_000, (size) => call("eth_call", { to, data: `0x${"00".repeat(size)}` })],
  ["overridden accounts", 200, (size) => call("eth_call", { to }, "latest", Object.fromEntries(many(size, () => [address(), { code: "0x00", state: {} }])))],
  ["overridden words", 3_000, (size) => call("eth_call", { to }, "latest", { [to]: { state: Object.fromEntries(many(size, () => [word(), word()])) } })],
  ["keys in a call's access list", 800, (size) => call("eth_call", { to, accessList: [{ address: to, storageKeys: many(size, word) }] })],
  ["keys in an estimate's access list", 390, (size) => call("eth_estimateGas", { to, accessList: [{ address: to, storageKeys: many(size, word) }] })],
  ["addresses in an access list", 600, (size) => call("eth_createAccessList", { to, accessList: many(size, () => ({ address: address(), storageKeys: [] })) })],
  ["authorizations", 60, (size) => call("eth_estimateGas", { to, authorizationList: many(size, () => ({ ...authorization, v: undefined })) })],
  ["cold words read", 700, (size) => call("eth_createAccessList", { to }, "latest", looping(size, `807f${word().slice(2)}60401b015450`))],
  ["calls in a trace", 10_000, (size) => call("debug_traceCall", { to }, "latest", { tracer: "callTracer", stateOverrides: looping(size, "5f5f5f5f61dead5afa50") })],
  ["logs in a trace", 10_000, (size) => call("debug_traceCall", { to }, "latest", { tracer: "callTracer", tracerConfig: { withLog: true }, stateOverrides: looping(size, "5f5fa0") })],
  ["simulated calls", 100, (size) => call("eth_simulateV1", { blockStateCalls: [{ stateOverrides: looping(9, "5f5fa0"), calls: many(size, () => ({ to })) }], traceTransfers: true })],
  ["simulated blocks", 25, (size) => call("eth_simulateV1", { blockStateCalls: many(size, () => ({ stateOverrides: { [address()]: { code: "0x00" } }, calls: [{ to }] })) })],
  ["storage values", 100, (size) => call("eth_getStorageValues", { [to]: many(size, word) })],
  ["terms in a log query", 500, (size) => call("eth_getLogs", { fromBlock: "0x0", address: many(size, address), topics: [many(size, word)] })],
  ["filters", 300, (size) => many(size, () => call("eth_newFilter", { address: to }))],
  ["logs in a block", 4_000, async (size) => {
    const [block] = (await logger.emit(size)).map((place) => toHex(Number.parseInt(place)));
    return [call("eth_getLogs", { fromBlock: block, toBlock: block }), call("eth_getBlockReceipts", block)];
  }],
];

/** The gateway's CPU time for these requests, in ms. @param {unknown[]} requests */
async function cpuFor(requests) {
  const used = () => readFileSync(`/proc/${pidsOf("gateway-0")[0]}/stat`, "utf8").split(" ").slice(13, 15).reduce((sum, ticks) => sum + 10 * Number(ticks), 0);
  const before = used();
  for (const request of requests) {
    for (const { error } of [await (await post(urlAt(0, 1), request)).json()].flat()) assert.equal(error, undefined);
  }
  return used() - before;
}

for (const [name, size, make] of INPUTS) {
  test(`ten times the ${name}`, { skip }, async (t) => {
    /** @type {unknown[]} */
    const small = [];
    const large = await make(10 * size);
    while (small.length < 10) small.push(await make(size));
    await within(400, async () => {
      const [ten, one] = [await cpuFor(small), await cpuFor([large])];
      t.diagnostic(`${one} ms, against ${ten}`);
      assert.ok(one < 4 * ten + 200);
    });
  });
}

test("an idle socket takes little, whatever it has sent and received", { skip }, async (t) => {
  // It returns 200,000 bytes.
  const request = JSON.stringify(call("eth_call", { to, data: `0x${"00".repeat(100_000)}` }, "latest", { [to]: { code: "0x62030d405ff3" } }));
  await within(150, async () => {
    for (let opened = 0; opened < 1_000; opened++) {
      const socket = new WebSocket(urlAt(1, 1).replace("http", "ws"), { perMessageDeflate: false });
      t.after(() => socket.terminate());
      await once(socket, "open");
      socket.send(request);
      assert.ok((await once(socket, "message"))[0].length > 400_000);
    }
  }, 1);
});
