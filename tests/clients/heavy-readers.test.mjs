// One client asks for far more than a gateway has. The gateway's memory is read through FLOTILLA_DIR.
// @ts-check

import assert from "node:assert/strict";
import { once } from "node:events";
import { Agent, request } from "node:http";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { toHex } from "viem";
import WebSocket from "ws";
import { openSocket } from "./socket.mjs";
import { FAUCET, connect, eventually, failure, httpUrl, newUser, reached, rpc, socketUrl } from "./support.mjs";
import { skip, within } from "./tools/operator.mjs";

const TARGET = `0x${"77".repeat(20)}`;
/** The arguments of an `eth_call` that runs this code. @param {string} code */
const running = (code) => [{ to: TARGET }, "latest", { [TARGET]: { code } }];
const RETURN_2_MB = running("0x621e84805ff3");
const REVERT_2_MB = running("0x621e84805ffd");
const SPIN = running("0x5b5f56");
/** Deploys code that emits empty logs until its gas is nearly spent. */
const LOGGER = "0x6c5b5f5fa05a611388105f5700005f52600d6013f3";

/** @param {number} count @param {string} method @param {unknown[]} params */
const calls = (count, method, params) => Array.from({ length: count }, (_, id) => ({ jsonrpc: "2.0", id, method, params }));

/** Posts on a connection of its own. @param {unknown} body @returns {Promise<any>} */
async function postAlone(body) {
  const sent = request(httpUrl(1), { method: "POST", agent: new Agent() }).end(JSON.stringify(body));
  return json((await once(sent, "response"))[0]);
}

/** A socket that sends `requests` and reads nothing. @param {import("node:test").TestContext} t @param {unknown[]} requests */
async function stalled(t, requests) {
  const socket = new WebSocket(socketUrl(1)).on("error", () => {});
  t.after(() => socket.terminate());
  await once(socket, "open");
  socket.pause();
  requests.forEach((each) => socket.send(JSON.stringify(each)));
  return socket;
}

// It comes first, since a gateway reuses what earlier tests made it take.
test("large log queries stay within the 1 GiB that clients may hold", { skip }, async () => {
  const { contractAddress: address } = await connect(1, FAUCET).sendTransactionSync({ data: LOGGER });
  const { sign } = await newUser(1);
  const receipts = [];
  for (let nonce = 0; nonce < 22; nonce++) {
    receipts.push(await rpc(1, "eth_sendRawTransactionSync", await sign(nonce, { to: address, gas: 2_000_000n })));
  }
  const [query] = calls(1, "eth_getLogs", [{ address, fromBlock: receipts[0].blockNumber, toBlock: receipts[21].blockNumber }]);
  const size = async () => {
    const [response] = await once(request(httpUrl(1), { method: "POST", agent: new Agent() }).end(JSON.stringify(query)), "response");
    let bytes = 0;
    for await (const chunk of response) bytes += chunk.length;
    return bytes;
  };
  const expected = await size();
  assert.ok(expected > 35e6, `${expected} bytes`);
  await within(1_024, async () => {
    assert.deepEqual(await Promise.all(Array.from({ length: 16 }, size)), Array(16).fill(expected));
  });
});

test("a socket that reads late gets every reply, and they do not pile up meanwhile", { skip }, (t) =>
  within(700, async () => {
    const socket = await stalled(t, calls(300, "eth_call", RETURN_2_MB));
    await sleep(2_000);
    /** @type {number[]} */
    const lengths = [];
    socket.on("message", (text) => lengths.push(JSON.parse(text.toString()).result?.length)).resume();
    await eventually(() => lengths.length === 300);
    assert.deepEqual(new Set(lengths), new Set([4_000_002]));
  }));

test("a socket that reads slowly gets no error for the state that its calls began on", { skip }, async (t) => {
  const socket = await stalled(t, calls(100, "eth_call", RETURN_2_MB));
  /** @type {unknown[]} */
  const errors = [];
  socket.on("message", (text) => {
    errors.push(text.toString().length < 1_000 ? text.toString() : undefined);
    if (errors.length % 20 > 0 || errors.length > 60) return;
    socket.pause();
    setTimeout(() => socket.resume(), 3_500);
  });
  socket.resume();
  await eventually(() => errors.length === 100);
  assert.deepEqual(new Set(errors), new Set([undefined]));
});

test("256 unread subscriptions hold one copy of a block's logs, and miss none", { skip }, (t) =>
  within(700, async () => {
    const { contractAddress: to } = await connect(1, FAUCET).sendTransactionSync({ data: LOGGER });
    const unread = await stalled(t, calls(256, "eth_subscribe", ["logs", {}]));
    const reader = await openSocket(socketUrl(1));
    t.after(reader.close);
    const [seen, { sign }] = [await reader.subscribe("logs", { address: to }), await newUser(1)];

    let emitted = 0;
    for (let nonce = 0; nonce < 12; nonce++) {
      emitted += (await rpc(1, "eth_sendRawTransactionSync", await sign(nonce, { to, gas: 2_000_000n }))).logs.length;
    }
    await reached("safe", BigInt(await rpc(1, "eth_blockNumber")) + 3n);

    await eventually(() => seen.length >= emitted);
    assert.equal(new Set(seen.map((log) => log.blockNumber + log.logIndex)).size, emitted);
    assert.ok(emitted > 50_000 && seen.length === emitted && unread.readyState === WebSocket.OPEN);
  }));

test("a batch stops at its limit, whether its replies are results or reverts", { skip }, () =>
  within(1_000, async () => {
    for (const params of [RETURN_2_MB, REVERT_2_MB]) {
      const replies = await postAlone(calls(2_000, "eth_call", params));
      assert.equal(replies.filter((/** @type {any} */ reply) => reply.error?.code !== -32005).length, 16);
    }
  }));

test("a small call passes another client's queue of long ones", async (t) => {
  const heavy = await openSocket(socketUrl(1));
  t.after(heavy.close);
  let finished = 0;
  const queued = calls(500, "eth_call", SPIN).map(() => heavy.ask("eth_call", ...SPIN).then(() => finished++));
  await Promise.race(queued);

  const before = finished;
  assert.equal(await rpc(1, "eth_call", { to: FAUCET.address }), "0x");

  assert.ok(finished - before < 100 && finished < 500, `${finished - before} long calls went first`);
});

test("criteria have a limit, and a client that took every filter gives way", async () => {
  const topics = [Array.from({ length: 10_001 }, (_, n) => toHex(n, { size: 32 }))];
  for (const method of ["eth_newFilter", "eth_getLogs"]) assert.equal((await failure(1, method, { topics })).code, -32602);

  const replies = await postAlone(calls(8_200, "eth_newBlockFilter", []));
  assert.ok(replies.some((/** @type {any} */ reply) => reply.error?.message.startsWith("too many filters")));

  assert.ok(Array.isArray(await rpc(1, "eth_getFilterChanges", await rpc(1, "eth_newBlockFilter"))));
});
