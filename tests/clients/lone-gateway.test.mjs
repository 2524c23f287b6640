// One full gateway serves the reads of another that only sends, for clients that never wait when they are refused.
// @ts-check

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import WebSocket from "ws";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "2", "--gateways", "2", "--full-gateways", "1");
const { ask, eventually, newUser, reached, rpc } = await import("./support.mjs");
const { paused, reorg, skip, urlAt } = await import("./tools/operator.mjs");

test("a lone full gateway recovers from clients that ask for every receipt again after a reorg", { skip }, async (t) => {
  const { sign } = await newUser(1);
  const signed = await Promise.all(Array.from({ length: 1_000 }, (_, nonce) => sign(nonce)));
  await reached("latest", 3n);
  const revoked = await Promise.all(signed.map((raw) => eventually(async () => (await ask(urlAt(1, 1), "eth_sendRawTransactionSync", raw, null, { resend: true })).result)));
  const sockets = Array.from({ length: 40 }, (_, nth) => new WebSocket(urlAt(nth % 2, 1).replace("http", "ws"), { perMessageDeflate: false }));
  t.after(() => sockets.forEach((socket) => socket.terminate()));
  await Promise.all(sockets.map((socket) => once(socket, "open")));
  let [refused, found] = [0, 0];
  /** @param {WebSocket} socket */
  const askForAll = (socket) => {
    /** @param {number} id */
    const askFor = (id) => socket.send(JSON.stringify({ id, method: "eth_getTransactionReceipt", params: [revoked[id].transactionHash] }));
    socket.on("message", (text) => {
      const { id, result, error } = JSON.parse(text.toString());
      if (error?.code === -32005) refused++;
      if (result) found++;
      else askFor(id);
    });
    revoked.forEach((_, id) => askFor(id));
  };
  await reorg(3);
  // Reads wait for the log, so this fills the gateway however fast the machine is.
  await paused("log", async () => {
    sockets.forEach(askForAll);
    await eventually(() => refused > 10_000);
  });
  const resumed = Date.now();
  await eventually(() => found === sockets.length * revoked.length);
  t.diagnostic(`${refused} refusals, and ${Date.now() - resumed} ms to recover`);
  assert.ok(Date.now() - resumed < 60_000);
  assert.equal(Number(await rpc(1, "eth_getTransactionCount", revoked[0].from, "latest")), revoked.length);
});
