// Envelopes, refusals and limits.
// @ts-check

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { gzipSync } from "node:zlib";
import { keccak256, parseEther, toHex } from "viem";
import WebSocket from "ws";
import { openSocket } from "./socket.mjs";
import { GATEWAY, ask, calldata, chainId, eventually, failure, httpUrl, newCounter, newUser, post, rpc, socketUrl } from "./support.mjs";

/** @param {unknown} body */
const answer = async (body) => (await post(httpUrl(1), body)).json();
/** @param {unknown} id */
const chainIdCall = (id) => ({ jsonrpc: "2.0", id, method: "eth_chainId" });

test("malformed requests get the standard codes", async () => {
  const deep = `{"id":1,"method":"eth_call","params":[{"to":${"[".repeat(100_000)}${"]".repeat(100_000)}}]}`;
  const cases = [
    ["{", -32700], ["", -32700], ["[]", -32600], ["7", -32600], [{ id: 1 }, -32600], [chainIdCall({}), -32600],
    [{ id: 1, method: "eth_nothing" }, -32601], [{ id: 1, method: "eth_getBalance", params: [] }, -32602],
    [{ id: 1, method: "eth_getBalance", params: {} }, -32602], [deep, -32602],
    [{ id: 1, method: "eth_sendRawTransaction", params: ["0x02ff"] }, -32602],
    [Array(10_001).fill(chainIdCall(1)), -32600],
  ];
  for (const [body, code] of cases) assert.equal((await answer(body)).error.code, code, JSON.stringify(body).slice(0, 80));
  assert.equal((await post(httpUrl(1), " ".repeat((5 << 20) + 1))).status, 413);
  for (const chain of [0, 65]) assert.equal((await post(httpUrl(chain), chainIdCall(1))).status, 404);
});

test("a batch keeps its ids and order, and skips notifications", async () => {
  const replies = await answer([chainIdCall("a"), 1, chainIdCall(undefined), chainIdCall(null), chainIdCall(2.5)]);
  const result = toHex(chainId(1));
  assert.deepEqual(replies.map((/** @type {any} */ reply) => [reply.id, reply.result ?? reply.error.code]), [
    ["a", result], [null, -32600], [null, result], [2.5, result],
  ]);
});

test("HTTP requests and long replies may be compressed, within the same limit", async () => {
  /** @param {string} text */
  const zipped = (text, accepted = "gzip") =>
    fetch(httpUrl(1), { method: "POST", headers: { "content-encoding": "gzip", "accept-encoding": accepted }, body: new Uint8Array(gzipSync(text)) });
  for (const [calls, accepted, encoding] of /** @type {const} */ ([[1, "gzip", null], [9_000, "gzip", "gzip"], [9_000, "identity", null]])) {
    const batch = Array.from({ length: calls }, (_, id) => chainIdCall(id));
    const response = await zipped(JSON.stringify(batch), accepted);
    assert.equal(response.headers.get("content-encoding"), encoding);
    assert.deepEqual(await response.json(), batch.map(({ id }) => ({ jsonrpc: "2.0", id, result: toHex(chainId(1)) })));
  }
  assert.equal((await zipped(" ".repeat((5 << 20) + 1))).status, 413);
});

test("so may a socket's", async () => {
  const socket = new WebSocket(socketUrl(1), { perMessageDeflate: { threshold: 0 } });
  const [[{ socket: tcp }]] = await Promise.all([once(socket, "upgrade"), once(socket, "open")]);
  let bytes = 0;
  for (const id of ["short", "é long one".repeat(50_000), "short again"]) {
    socket.send(JSON.stringify(chainIdCall(id)));
    const [text] = await once(socket, "message");
    assert.deepEqual(JSON.parse(text), { jsonrpc: "2.0", id, result: toHex(chainId(1)) });
    bytes += text.length;
  }
  assert.ok(tcp.bytesRead < bytes / 10, `${tcp.bytesRead} of ${bytes}`);
  socket.send(" ".repeat((5 << 20) + 1));
  await once(socket, "close");
});

test("browsers may call from any origin, and the root is a page", async () => {
  const headers = { origin: "https://app.example", "access-control-request-method": "POST" };
  const preflight = await fetch(httpUrl(1), { method: "OPTIONS", headers });
  assert.equal(preflight.headers.get("access-control-allow-origin"), "*");
  assert.match(await (await fetch(GATEWAY)).text(), /<title>Flotilla/);
});

test("refusals are in geth's words", async () => {
  const { sign, account } = await newUser(1);
  const first = await sign(0);
  await rpc(1, "eth_sendRawTransaction", first);
  /** @type {[string, RegExp][]} */
  const cases = [
    [first, /^already known/],
    [await sign(0, { value: 1n }), /^nonce too low/],
    [await sign(1, { value: parseEther("1") }), /^insufficient funds for gas \* price \+ value/],
    [await sign(1, { gas: 20_000n }), /^intrinsic gas too low/],
    [await sign(1, { gas: 2n ** 25n }), /^transaction gas limit too high/],
    [await sign(1, { maxFeePerGas: 1n }), /^max fee per gas less than block base fee/],
    [await sign(1, { chainId: chainId(2) }), /^invalid sender/],
    [await sign(1, { data: `0x${"00".repeat(140_000)}` }), /^oversized data/],
    [await account.signTransaction({ type: "legacy", nonce: 1, gas: 60_000n, gasPrice: 10n ** 9n }), /replay-protected/],
  ];
  for (const [raw, expected] of cases) {
    const { code, message } = await failure(1, "eth_sendRawTransaction", raw);
    assert.match(message, expected);
    assert.equal(code, -32000);
  }
});

test("behind a gap, a send is pending, and then gets code 6 with the expected nonce", async () => {
  const { sign, address } = await newUser(1);
  const raws = [await sign(3), await sign(4)];
  const states = () => Promise.all(raws.map(async (raw) => (await rpc(1, "flotilla_getTransactionStatus", keccak256(raw))).state));
  const errors = Promise.all([failure(1, "eth_sendRawTransaction", raws[0]), failure(1, "eth_sendRawTransactionSync", raws[1])]);
  for (const raw of raws) assert.equal(await eventually(() => rpc(1, "eth_getRawTransactionByHash", keccak256(raw))), raw);
  assert.deepEqual(await states(), ["pending", "pending"]);
  assert.equal(await rpc(1, "eth_getTransactionCount", address, "pending"), "0x0");
  const copies = await Promise.all(raws.map((raw) => failure(1, "eth_sendRawTransaction", raw)));

  assert.deepEqual([...(await errors), ...copies].map(({ code, data }) => [code, data]), Array(4).fill([6, "0x0"]));
  assert.deepEqual(await states(), ["unknown", "unknown"]);
});

test("4,096 early nonces wait on one socket, and hold up no other call", async (t) => {
  const [{ sign }, socket] = [await newUser(1), await openSocket(socketUrl(1))];
  t.after(socket.close);
  const [first, ...early] = await Promise.all(Array.from({ length: 4_097 }, (_, nonce) => sign(nonce, { gas: 21_000n })));

  const waiting = early.reverse().map((raw) => socket.ask("eth_sendRawTransactionSync", raw));
  assert.ok((await socket.ask("eth_blockNumber")).result);
  const replies = await Promise.all([...waiting, socket.ask("eth_sendRawTransactionSync", first)]);

  assert.deepEqual(replies.filter((reply) => reply.result?.status !== "0x1").slice(0, 1), []);
});

test("/any takes a transaction for any chain, and no read that needs one", async () => {
  const { result } = await ask(`${GATEWAY}/any`, "eth_sendRawTransactionSync", await (await newUser(2)).sign(0));
  assert.deepEqual(await rpc(2, "eth_getTransactionReceipt", result.transactionHash), result);
  assert.equal((await ask(`${GATEWAY}/any`, "eth_chainId")).error?.code, -32600);
});

test("state overrides last for one call", async () => {
  const call = { to: await newCounter(1), data: calldata("add", 1n) };
  const stateDiff = { [toHex(0, { size: 32 })]: toHex(41, { size: 32 }) };
  assert.equal(Number(await rpc(1, "eth_call", call, "latest", { [call.to]: { stateDiff } })), 42);
  assert.equal(Number(await rpc(1, "eth_call", call)), 1);
});
