// A large reply is counted before it is made or relayed, so a gateway refuses it and closes no connection.
// @ts-check

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { Agent, request } from "node:http";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { toHex } from "viem";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "2", "--gateways", "3", "--slot-ms", "5000");
const { ask, eventually, newUser, reached } = await import("./support.mjs");
const { skip, urlAt } = await import("./tools/operator.mjs");

/** The number of a verified block with at least 3.6 MB of transactions. */
async function largeBlock() {
  const { sign } = await newUser(1);
  let nonce = 0;
  /** @param {import("viem").Hex} raw */
  const blockOf = async (raw) => (await eventually(async () => (await ask(urlAt(0, 1), "eth_sendRawTransactionSync", raw, null, { resend: true })).result)).blockNumber;
  const number = await eventually(async () => {
    const signed = await Promise.all(Array.from({ length: 60 }, () => sign(nonce++, { data: toHex(randomBytes(120_000)), gas: 6_000_000n })));
    const blocks = await Promise.all(signed.map(blockOf));
    return blocks.find((block) => blocks.filter((other) => other === block).length >= 30);
  });
  await reached("safe", number);
  return number;
}

test("a record, a cached block or a relayed one that there is no memory for is refused", { skip }, async (t) => {
  const number = await largeBlock();
  const block = { method: "eth_getBlockByNumber", params: [number, true] };
  // The third gateway only sends.
  const reads = [{ method: "flotilla_getRecord", params: [number] }, block, block];
  for (const [gateway, read] of reads.entries()) {
    const agent = new Agent();
    t.after(() => agent.destroy());
    for (let unread = 0; ; ) {
      const sent = request(urlAt(gateway, 1), { method: "POST", agent }).on("error", () => {});
      const [response] = await once(sent.end(JSON.stringify({ jsonrpc: "2.0", id: 1, ...read })), "response");
      const bytes = Number(response.on("error", () => {}).headers["content-length"]);
      if (bytes < 1_000 && /** @type {any} */ (await json(response)).error.code === -32005) break;
      assert.ok((unread += bytes) < (gateway === 2 ? 3 : 8) * 2 ** 30, `gateway ${gateway} never refuses ${read.method}`);
    }
    agent.destroy();
  }
});
