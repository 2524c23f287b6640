// A filter or a subscription is complete, or it ends. Gateway 0 is full, and gateway 1 only sends.
// @ts-check

import assert from "node:assert/strict";
import { once } from "node:events";
import { readdirSync } from "node:fs";
import { Agent, request } from "node:http";
import { createConnection } from "node:net";
import { text as readAll } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket from "ws";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "2", "--gateways", "2", "--full-gateways", "1", "--slot-ms", "1000");
const { FAUCET, ask, eventually, newUser, post, reached, rpc } = await import("./support.mjs");
const { newLogger, place } = await import("./logger.mjs");
const { paused, pidsOf, reorg, skip, urlAt } = await import("./tools/operator.mjs");

const GATEWAYS = [0, 1];

/** @param {string} method @param {unknown[]} params */
const call = (method, params, id = 0) => ({ jsonrpc: "2.0", id, method, params });

/** A socket, with the messages that it has had. @param {import("node:test").TestContext} t @param {number} gateway @param {Agent} [agent] */
async function listen(t, gateway, agent) {
  const socket = new WebSocket(urlAt(gateway, 1).replace("http", "ws"), { agent });
  t.after(() => socket.terminate());
  /** @type {any[]} */
  const messages = [];
  socket.on("message", (text) => messages.push(JSON.parse(text.toString())));
  await once(socket, "open");
  return { socket, messages };
}

/** Polls until a filter has given exactly these logs. @param {number} gateway @param {string} id @param {string[]} expected */
async function gives(gateway, id, expected) {
  /** @type {string[]} */
  let seen = [];
  await eventually(async () => {
    const { result, error } = await ask(urlAt(gateway, 1), "eth_getFilterChanges", id);
    seen = seen.concat(result?.map(place) ?? assert.fail(error?.message));
    return seen.length >= expected.length;
  });
  assert.ok(seen.join() === expected.join(), "it skipped or repeated logs");
}

test("polls that overfill a batch leave the rest of their logs for the next", { skip }, async () => {
  const { emit, filter } = await newLogger();
  const filters = await Promise.all(GATEWAYS.map((gateway) => Promise.all(Array.from({ length: 10 }, () => filter(gateway)))));
  const emitted = await emit(...Array(3).fill(10_000));
  for (const gateway of GATEWAYS) {
    const seen = filters[gateway].map(() => /** @type {string[][]} */ ([]));
    // 30 times 3.6 MB of logs, two to a reply, and then an empty round.
    for (let round = 1, hasMore = true; hasMore; round++) {
      assert.ok(round <= 16, `gateway ${gateway} needs over 15 rounds for the logs`);
      const polls = filters[gateway].map((filter, id) => call("eth_getFilterChanges", [filter], id));
      const text = await (await post(urlAt(gateway, 1), polls)).text();
      assert.ok(text.length < 10 << 20, `viem would discard ${text.length} bytes`);
      for (const { id, result } of JSON.parse(text)) seen[id].push(result.map(place));
      hasMore = text.includes("logIndex");
    }
    assert.deepEqual(seen.map((polls) => polls.flat().join() === emitted.join()), Array(10).fill(true), `gateway ${gateway}`);
  }
});

test("a poll stops within a block that does not fit a reply that viem takes", { skip }, async () => {
  const { signed, filter } = await newLogger();
  const [id, raws] = [await filter(0), await Promise.all(Array.from({ length: 24 }, () => signed(10_000)))];
  // The last nonces wait for the first, so they execute together.
  const send = (/** @type {string} */ raw) => ask(urlAt(0, 1), "eth_sendRawTransaction", raw).then(({ result }) => result);
  await Promise.all(raws.toReversed().map((raw) => eventually(() => send(raw))));
  /** @type {string[]} */
  let seen = [];
  await eventually(async () => {
    const text = await (await post(urlAt(0, 1), call("eth_getFilterChanges", [id]))).text();
    assert.ok(text.length < 10 << 20, `${text.length} bytes`);
    seen = seen.concat(JSON.parse(text).result.map(place));
    return seen.length >= 240_000;
  });
  assert.deepEqual([seen.length, new Set(seen).size], [240_000, 240_000]);
});

test("a filter gives its changes again if its connection closes before the reply is written", { skip }, async () => {
  const { emit, filter } = await newLogger();
  const filters = await Promise.all(GATEWAYS.map(filter));
  const emitted = await emit(...Array(6).fill(10_000));
  for (const gateway of GATEWAYS) {
    const poll = request(urlAt(gateway, 1), { method: "POST", agent: new Agent() }).on("error", () => {});
    await once(poll.end(JSON.stringify(call("eth_getFilterChanges", [filters[gateway]]))), "response");
    emitted.push(...(await emit(1)));
    assert.deepEqual((await ask(urlAt(gateway, 1), "eth_getFilterChanges", filters[gateway])).result, [], "it passed an unwritten reply");
    poll.destroy();
    await gives(gateway, filters[gateway], emitted);
  }
});

test("a filter ends if its client gave up on a poll, and goes on if it only half closed", { skip }, async () => {
  const { emit, filter } = await newLogger();
  const [abandoned, halfClosed] = [await filter(0), await filter(0)];
  await emit(1);
  /** @param {string} id */
  const poll = async (id) => {
    const [body, socket] = [JSON.stringify(call("eth_getFilterChanges", [id])), createConnection(Number(new URL(urlAt(0, 1)).port), "127.0.0.1")];
    await once(socket.end(`POST /chain/1 HTTP/1.1\r\nhost: x\r\ncontent-length: ${body.length}\r\n\r\n${body}`), "finish");
    return socket;
  };
  const waiting = await paused("gateway-0", async () => {
    await once((await poll(abandoned)).destroy(), "close");
    return poll(halfClosed);
  });
  assert.match(await readAll(waiting), /logIndex/);
  const later = await emit(1);
  /** @param {string} id */
  const news = (id) => eventually(() => ask(urlAt(0, 1), "eth_getFilterChanges", id).then(({ result, error }) => error?.message ?? (result.length && result.map(place))));
  assert.deepEqual([await news(abandoned), await news(halfClosed)], ["filter not found", later]);
});

test("a poll that waited on a socket through a long pause of its gateway moves nothing", { skip }, async (t) => {
  const { emit, filter } = await newLogger();
  const [id, { socket, messages }] = [await filter(0), await listen(t, 0)];
  const emitted = await emit(1);
  const poll = () => socket.send(JSON.stringify(call("eth_getFilterChanges", [id])));
  await paused("gateway-0", async () => {
    await sleep(500);
    poll();
    await sleep(5_000);
  });
  assert.match((await eventually(async () => messages.pop())).error?.message ?? "it moved", /stood still/);
  const logs = await eventually(async () => {
    poll();
    return (await eventually(async () => messages.pop())).result;
  });
  assert.deepEqual(logs.map(place), emitted);
});

test("so does one that waits behind its socket's other reads until viem would give it up", { skip }, async (t) => {
  const { emit, filter } = await newLogger();
  const [id, { socket, messages }] = [await filter(0), await listen(t, 0)];
  const emitted = await emit(1);
  const { error } = await paused("chain", async () => {
    for (let nth = 1; nth <= 8_000; nth++) socket.send(JSON.stringify(call("eth_getBalance", [`0x${`${nth}`.padStart(40, "c")}`, "latest"], nth)));
    socket.send(JSON.stringify(call("eth_getFilterChanges", [id])));
    return eventually(async () => messages.find((message) => message.id === 0));
  });
  assert.match(error?.message ?? "it moved", /poll again/);
  assert.deepEqual((await eventually(async () => (await ask(urlAt(0, 1), "eth_getFilterChanges", id)).result)).map(place), emitted);
});

test("a filter goes on if its client reads the whole reply and then resets, as proxies do", { skip }, async () => {
  const { emit, filter } = await newLogger();
  const polls = await Promise.all(Array.from({ length: 200 }, async (_, nth) => ({ gateway: nth % 2, id: await filter(nth % 2) })));
  await emit(1);
  for (const { gateway, id } of polls) {
    const [body, socket] = [JSON.stringify(call("eth_getFilterChanges", [id])), createConnection(Number(new URL(urlAt(gateway, 1)).port), "127.0.0.1")];
    let reply = "";
    socket.on("data", (bytes) => /logIndex.*\][^\]]*}$/.test((reply += bytes)) && socket.resetAndDestroy());
    socket.write(`POST /chain/1 HTTP/1.1\r\nhost: x\r\nconnection: close\r\ncontent-length: ${body.length}\r\n\r\n${body}`);
    await once(socket, "close");
  }
  for (const { gateway, id } of polls) assert.equal((await ask(urlAt(gateway, 1), "eth_getFilterChanges", id)).error, undefined);
});

test("a full gateway lets no poll pass a reply that a sending one has yet to deliver", { skip }, async () => {
  const { emit, filter } = await newLogger();
  const id = await filter(1);
  const emitted = await emit(...Array(6).fill(10_000));
  const poll = request(urlAt(1, 1), { method: "POST", agent: new Agent() }).on("error", () => {});
  await once(poll.end(JSON.stringify(call("eth_getFilterChanges", [id]))), "response");
  emitted.push(...(await emit(1)));
  assert.deepEqual((await ask(urlAt(0, 1), "eth_getFilterChanges", id)).result, []);
  poll.destroy();
  await gives(0, id, emitted);
});

test("a filter goes on from one connection and gateway to the next", { skip }, async (t) => {
  const { emit, filter } = await newLogger();
  const id = await filter(1);
  const poll = JSON.stringify(call("eth_getFilterChanges", [id]));
  for (const gateway of [1, 0]) {
    let emitted = await emit(2);
    const [response] = await once(request(urlAt(gateway, 1), { method: "POST", agent: false }).end(poll), "response");
    assert.deepEqual(JSON.parse(await readAll(response)).result.map(place), emitted);
    emitted = await emit(3);
    const { socket, messages } = await listen(t, gateway);
    socket.send(poll);
    assert.deepEqual((await eventually(() => messages[0])).result.map(place), emitted);
  }
});

test("a subscription with no events stays open on a sending gateway", { skip }, async (t) => {
  const [{ address, emit }, { socket, messages }] = [await newLogger(), await listen(t, 1)];
  socket.send(JSON.stringify(call("eth_subscribe", ["logs", { address }])));
  // Longer than a tunnel may be silent.
  await sleep(12_000);
  await emit(1);
  await eventually(() => messages.length === 2);
});

test("a sending gateway's clients share its connections to the full one", { skip }, async (t) => {
  const descriptors = () => readdirSync(`/proc/${pidsOf("gateway-1")[0]}/fd`).length;
  const [before, sockets] = [descriptors(), await Promise.all(Array.from({ length: 300 }, () => listen(t, 1)))];
  for (const count of [1, 2]) {
    sockets.forEach(({ socket }) => socket.send(JSON.stringify(call("eth_getCode", [`0x${"77".repeat(20)}`, "latest"]))));
    await eventually(() => sockets.every(({ messages }) => messages[count - 1]?.result === "0x"));
    assert.ok(descriptors() < before + sockets.length + 50, `${descriptors() - before} more descriptors`);
    // Idle links close meanwhile.
    if (count === 1) await sleep(1_200);
  }
});

test("a filter whose reply is cut off between the gateways does not go on without it", { skip }, async (t) => {
  const { emit, filter } = await newLogger();
  const [filters, { socket, messages }] = [await Promise.all(Array.from({ length: 9 }, () => filter(1))), await listen(t, 1)];
  const emitted = await emit(10_000, 10_000);
  // The first replies fill the sending gateway's room, so the last stay on their way there.
  socket.pause();
  filters.forEach((filter, id) => socket.send(JSON.stringify(call("eth_getFilterChanges", [filter], id))));
  await sleep(2_000);
  await paused("gateway-0", () => sleep(8_000));
  socket.resume();
  await eventually(async () => messages.length === filters.length && (await ask(urlAt(1, 1), "eth_syncing")).result === false);
  for (const { id, result = [] } of messages) {
    let seen = result.length;
    const { error } = await eventually(async () => {
      const next = await ask(urlAt(1, 1), "eth_getFilterChanges", filters[id]);
      seen += next.result?.length ?? 0;
      return next.result?.length || next.error?.message.includes("stood still") ? undefined : next;
    });
    if (error) assert.equal(error.message, "filter not found");
    else assert.equal(seen, emitted.length);
  }
});

test("removed logs come newest first, within a block and a transaction too", { skip }, async (t) => {
  const { address, emit, filter } = await newLogger();
  await reached("finalized", BigInt(await rpc(1, "eth_blockNumber")) + 1n);
  const [id, { socket, messages }] = [await filter(0), await listen(t, 0)];
  socket.send(JSON.stringify(call("eth_subscribe", ["logs", { address }])));
  await eventually(() => messages.length);
  const emitted = await emit(2, 3);
  await rpc(1, "eth_getFilterChanges", id);
  await reorg(4);
  await eventually(() => messages.length >= 16);
  for (const logs of [await rpc(1, "eth_getFilterChanges", id), messages.slice(1).map(({ params }) => params.result)]) {
    assert.deepEqual(logs.filter((/** @type {any} */ log) => log.removed).map(place), emitted.toReversed());
  }
});

test("in a batch, a subscription has the events since its call, and gives them after its id", { skip }, async (t) => {
  for (const gateway of GATEWAYS) {
    const { address, signed } = await newLogger();
    const { socket, messages } = await listen(t, gateway);
    // The send waits for an earlier nonce, which keeps the batch waiting.
    const { sign } = await newUser(1);
    const batch = [call("eth_subscribe", ["flotilla_executedLogs", { address }]), call("eth_sendRawTransactionSync", [await sign(1)], 1)];
    socket.send(JSON.stringify(batch));
    await reached("latest", BigInt(await rpc(1, "eth_blockNumber")) + 2n);
    await rpc(1, "eth_sendRawTransactionSync", await signed(3));
    await rpc(1, "eth_sendRawTransactionSync", await sign(0));
    await eventually(() => messages.length === 4);
    assert.deepEqual(messages.slice(1).map((event) => event.params?.subscription), Array(3).fill(messages[0][0]?.result ?? "the id"));
  }
});

test("a subscription works on a connection that served an HTTP read before its upgrade", { skip }, async (t) => {
  const agent = new Agent({ keepAlive: true, maxSockets: 1 });
  const read = request(urlAt(1, 1), { method: "POST", agent }).end(JSON.stringify(call("eth_getBalance", [FAUCET.address, "latest"])));
  await once((await once(read, "response"))[0].resume(), "end");
  const { socket, messages } = await listen(t, 1, agent);
  socket.send(JSON.stringify(call("eth_subscribe", ["newHeads"])));
  await eventually(() => messages.length > 1);
});

test("subscriptions close when their gateway cannot hear the log", { skip, timeout: 120_000 }, async (t) => {
  const closed = [];
  for (const gateway of GATEWAYS) {
    for (const name of ["newHeads", "logs", "flotilla_executedLogs", "flotilla_revisions", "flotilla_reorgs"]) {
      const { socket, messages } = await listen(t, gateway);
      socket.send(JSON.stringify(call("eth_subscribe", [name])));
      await eventually(() => messages[0]?.result);
      closed.push(once(socket, "close", { signal: AbortSignal.timeout(60_000) }).then(([code]) => code));
    }
  }
  const codes = Promise.all(closed);
  assert.deepEqual(await paused("log", () => codes), Array(10).fill(1013));
});
