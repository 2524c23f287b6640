// Logs, records and witnesses that overfill one reply, from gateways and from a follower.
// @ts-check

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { appendFileSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { promisify } from "node:util";
import { concat, toHex } from "viem";
import { asFromRelease040 } from "./cursors.mjs";
import { useOwnCluster } from "./tools/cluster.mjs";

/** @import { Hex } from "viem" */

const AFTER = "flotilla_getLogsAfter";
const PIECE_BYTES = 16 << 20;
/** A gateway holds at most 16 final slots itself. */
const PAST_MEMORY = 18n;
const addressOf = (/** @type {number} */ number) => toHex(number, { size: 20 });
const [WATCHED, OTHER, NOISE, READER, CARRIED] = [0x1001, 0x1002, 0x1003, 0x1004, 0x1005].map(addressOf);
/** Emits as many empty logs as its input says. */
const LOGGER = { code: "0x5f355b5f5fa060019003806002570000" };
const alloc = {
  [WATCHED]: LOGGER,
  [OTHER]: LOGGER,
  // Logs 1 MiB of hashes, which follow from its input.
  [NOISE]: { code: "0x5f355f525f5b60208120906020019081528062100000116005575fa0" },
  // The same with 960 KiB, which a cursor has just room for.
  [CARRIED]: { code: "0x5f355f525f5b602081209060200190815280620f0000116005575fa0" },
  // Reads the code of the next 400.
  [READER]: { code: "0x6101905b80612000013b506001900380600357" },
  ...Object.fromEntries(Array.from({ length: 400 }, (_, nth) => [addressOf(0x2001 + nth), { code: concat(["0x00", toHex(randomBytes(24_000))]) }])),
};
const scratch = mkdtempSync(`${tmpdir()}/flotilla-alloc-`);
process.on("exit", () => rmSync(scratch, { recursive: true }));
writeFileSync(`${scratch}/alloc.json`, JSON.stringify(alloc));

await useOwnCluster("--chains", "2", "--shards", "2", "--slot-ms", "1000", "--alloc", `${scratch}/alloc.json`);
const { call, declaring, leg, system } = await import("./contracts.mjs");
const { chainId, eventually, newUser, reached, rpc } = await import("./support.mjs");
const { follow } = await import("./tools/follower.mjs");
const { paused, restart, skip, urlAt } = await import("./tools/operator.mjs");

/** Compressing these replies would take most of the time. @param {string} url @param {string} method @param {unknown[]} params @returns {Promise<import("./support.mjs").Reply>} */
const ask = async (url, method, ...params) =>
  (await fetch(url, { method: "POST", headers: { "accept-encoding": "identity" }, body: JSON.stringify({ id: 1, method, params }) })).json();
/** @param {Hex} raw */
const land = (raw) => eventually(async () => (await ask(urlAt(0, 1), "eth_sendRawTransactionSync", raw, null, { resend: true })).result);
/** @param {object} fields */
const transact = async (fields) => land(await (await newUser(1)).sign(0, { gas: 16_700_000n, ...fields }));
/** @param {string} url @param {string} method @param {unknown[]} params */
const result = (url, method, ...params) => ask(url, method, ...params).then((reply) => reply.result ?? assert.fail(JSON.stringify(reply)));

/** The bytes of all the pieces, as hex. @param {string} url @param {string} method @param {unknown[]} params */
async function joined(url, method, ...params) {
  const { pieces, bytes } = await result(url, method, ...params, "0x0");
  let whole = bytes;
  for (let number = 1; number < pieces; number++) whole += (await result(url, method, ...params, toHex(number))).bytes.slice(2);
  assert.equal((await ask(url, method, ...params, pieces)).error?.code, -32602);
  return whole;
}

test("large slots", { skip }, async (t) => {
  const count = 30_000;
  const legs = [leg(1, { to: OTHER, data: toHex(5_000, { size: 32 }) }), leg(2, { to: WATCHED, data: toHex(count, { size: 32 }) })];
  assert.equal((await transact({ ...call(system, "run", legs), accessList: declaring(2) })).status, "0x1");
  const { sign } = await newUser(1);
  let nonce = 0;
  const { slot } = await eventually(async () => {
    const signed = await Promise.all(Array.from({ length: 24 }, () => sign(nonce++, { to: NOISE, data: toHex(nonce, { size: 32 }), gas: 16_000_000n })));
    const slots = await Promise.all(signed.map(async (raw) => rpc(1, "flotilla_getSlot", (await land(raw)).blockNumber)));
    return slots.find((it) => it.recordBytes > PIECE_BYTES);
  });
  const id = toHex(chainId(1));
  const record = await result(urlAt(0, 1), "flotilla_getRecord", slot, [id]);
  const givesPieces = async (/** @type {string} */ url) => assert.ok((await joined(url, "flotilla_getRecordPiece", slot, id)) === record, url);

  await t.test("a block comes in pieces from memory", () => givesPieces(urlAt(1, 1)));

  await t.test("`verify` needs no reply with a whole block or witness, and works with a gateway that gives no pieces", async (inner) => {
    const { blockNumber: reading } = await transact({ to: READER });
    const shards = await Promise.all(["0x0", "0x1"].map((shard) => rpc(1, "flotilla_getWitnessPiece", reading, id, shard, "0x0")));
    assert.ok(shards.some(({ pieces }) => pieces > 1));
    let isOld = false;
    const proxy = createServer(async (request, response) => {
      const { method, params } = /** @type {any} */ (await json(request));
      const reply = await ask(urlAt(1, 1), method, ...params);
      const isRefused = isOld ? method.endsWith("Piece") : reply.result?.length > PIECE_BYTES;
      response.end(JSON.stringify(isRefused ? { error: { code: isOld ? -32601 : -32005, message: "no" } } : reply));
    });
    await once(proxy.listen(0, "127.0.0.1"), "listening");
    inner.after(() => proxy.close());
    const gateway = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (proxy.address()).port}`;
    for (isOld of [false, true]) {
      for (const number of [slot, reading]) {
        const { stdout, stderr } = await promisify(execFile)(`${process.env.FLOTILLA_BINARY}`, ["verify", "--gateway", gateway, "--slot", `${Number(number)}`]);
        assert.deepEqual([stdout.slice(0, 5), stderr], ["valid", ""]);
      }
    }
  });

  await reached("finalized", BigInt(slot) + PAST_MEMORY);
  const follower = `${(await follow(t, "all", new URL(urlAt(1, 1)).origin)).base}/any`;
  const nodes = [urlAt(0, "any"), follower, urlAt(1, "any")];

  await t.test("a stored block comes in the same pieces", () => givesPieces(nodes[0]).then(() => givesPieces(follower)));

  const filter = { address: WATCHED, fromBlock: "0x0", toBlock: "finalized" };
  /** Takes its first page from one node, and the rest from another. @param {string} first @param {string} second @param {Hex} [cursor] */
  async function readsAll(first, second, cursor) {
    const pages = [await result(first, AFTER, filter, cursor)];
    while (pages.at(-1).hasMore) pages.push(await result(second, AFTER, filter, pages.at(-1).cursor));
    const logs = pages.flatMap((page) => page.logs);
    assert.ok(pages.length > 1 && logs.length === count && logs.every((log, nth) => Number(log.logIndex) === nth), `${logs.length} logs from ${first} and ${second}`);
  }

  await t.test("a cursor inside a frame means the same on every node, whatever that has cached", async () => {
    for (const first of nodes) for (const second of nodes) await readsAll(first, second);
  });

  await t.test("one that 0.4.0 made there is refused, with a cursor for the start of its block", async () => {
    let page = await result(nodes[0], AFTER, filter);
    while (page.logs.length === 0) page = await result(nodes[0], AFTER, filter, page.cursor);
    const { error } = await ask(nodes[0], AFTER, filter, asFromRelease040(page.cursor, [0b11], WATCHED, 5));
    assert.equal(error?.data?.fromBlock, page.logs[0].blockNumber, error?.message);
    await readsAll(nodes[0], follower, error?.data.cursor);
  });

  await t.test("a page and its cursor together fit viem's limit on a reply", async () => {
    const { sign: signNew } = await newUser(1);
    await paused("verifier", async () => {
      const fromBlock = await rpc(1, "eth_blockNumber");
      for (let nth = 0; nth < 5; nth++) await reached("latest", (await land(await signNew(nth, { to: CARRIED, gas: 16_000_000n }))).blockNumber);
      let [page, logs] = [{ cursor: null, hasMore: true, logs: [] }, 0];
      while (page.hasMore) {
        page = await result(nodes[0], AFTER, { address: CARRIED, fromBlock }, page.cursor);
        assert.ok(JSON.stringify(page).length < 10 << 20, `${JSON.stringify(page).length} bytes`);
        logs += page.logs.length;
      }
      assert.equal(logs, 5);
    });
  });

  await t.test("a follower says that a cursor is ahead of it, until it gets there", async () => {
    const { cursor, error } = await eventually(async () => {
      const page = await result(nodes[0], AFTER, {});
      const reply = await ask(follower, AFTER, {}, page.cursor);
      return reply.error && { cursor: page.cursor, error: reply.error };
    });
    assert.ok(error.code === -32002 && /ahead/.test(error.message), error.message);
    await eventually(async () => (await ask(follower, AFTER, {}, cursor)).result);
  });

  await t.test("a quota only slows the fetching of a large record", async (inner) => {
    appendFileSync(`${process.env.FLOTILLA_DIR}/config.toml`, "\n[quotas]\nreads_per_second = 130\n");
    inner.after(await restart("gateway-1"));
    await eventually(() => ask(urlAt(1, 1), "eth_blockNumber").then((reply) => reply.result, () => {}));
    const flags = ["verify", "--gateway", new URL(urlAt(1, 1)).origin, "--slot", `${Number(slot)}`];
    assert.match((await promisify(execFile)(`${process.env.FLOTILLA_BINARY}`, flags)).stdout, /^valid/);
  });
});
