// Reads while an archive on S3 is slow, or has stalled.
// @ts-check

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFileSync, readdirSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { toHex } from "viem";
import { known } from "./known.mjs";
import { useOwnCluster } from "./tools/cluster.mjs";

/** @type {Map<string, Buffer>} */
const objects = new Map();
let delayMs = 0;
/** While this is set, reads wait in it. @type {((_?: unknown) => void)[] | undefined} */
let stalled;
/** The same for large reads alone. @type {typeof stalled} */
let stalledLarge;
const s3 = createServer(async (request, response) => {
  const { pathname, searchParams } = new URL(request.url ?? "", "http://s3");
  const [body, found] = [await buffer(request).catch(() => undefined), objects.get(pathname)];
  /** @param {number} status @param {Buffer} bytes */
  const reply = (status, bytes = Buffer.alloc(0), headers = {}) =>
    void response.writeHead(status, { etag: '"1"', "last-modified": new Date(0).toUTCString(), "content-length": bytes.length, ...headers }).end(bytes);
  if (!body) return;
  if (request.method === "PUT") return found && request.headers["if-none-match"] ? reply(412) : (objects.set(pathname, body), reply(200));
  if (request.method === "POST") {
    const keys = Array.from(body.toString().matchAll(/<Key>(.*?)<\/Key>/g), ([, key]) => key);
    keys.forEach((key) => objects.delete(`/bucket/${key}`));
    return reply(200, Buffer.from(`<DeleteResult>${keys.map((key) => `<Deleted><Key>${key}</Key></Deleted>`).join("")}</DeleteResult>`));
  }
  if (searchParams.has("list-type")) return reply(200, Buffer.from("<ListBucketResult></ListBucketResult>"));
  await sleep(delayMs);
  if (stalled && request.headers.range) await new Promise((resume) => stalled?.push(resume));
  if (!found) return reply(404);
  const range = /bytes=(\d+)-(\d+)/.exec(request.headers.range ?? "");
  if (!range) return reply(200, found);
  const [from, to] = [Number(range[1]), Math.min(Number(range[2]), found.length - 1)];
  if (stalledLarge && to - from > 200_000) await new Promise((resume) => stalledLarge?.push(resume));
  reply(206, found.subarray(from, to + 1), { "content-range": `bytes ${from}-${to}/${found.length}` });
}).on("connection", (socket) => socket.unref());
await once(s3.listen(0, "127.0.0.1").unref(), "listening");

Object.assign(process.env, { AWS_ACCESS_KEY_ID: "none", AWS_SECRET_ACCESS_KEY: "none" });
const endpoint = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (s3.address()).port}`;
await useOwnCluster("--chains", "2", "--chain-nodes", "2", "--slot-ms", "100", "--archive", `s3://bucket/net?endpoint=${endpoint}&region=us-east-1`);
const { ask, chainId, eventually, httpUrl, newUser, reached, rpc } = await import("./support.mjs");
const { restart, skip } = await import("./tools/operator.mjs");

/** Init code that logs a chain of hashes of its address, 1.1 MB long. */
const LARGE_LOG = "0x305f525f5b6020812090602001908152806210c8e0116004575fa0";

if (!skip) {
  /** @type {(() => void)[]} */
  const restarted = [];
  after(() => restarted.forEach((end) => end()));
  let archived = "";
  /** Archived blocks of over 1 MiB. @type {string[]} */
  const large = [];

  before(async () => {
    const { sign } = await newUser(1);
    archived = (await rpc(1, "eth_sendRawTransactionSync", await (await newUser(1)).sign(0))).blockNumber;
    const config = `${process.env.FLOTILLA_DIR}/config.toml`;
    writeFileSync(config, readFileSync(config, "utf8").replaceAll('role = "chain"\n', 'role = "chain"\nblocks_mib = 1\n'));
    for (const node of ["chain-0", "chain-1"]) restarted.push(await restart(node));
    for (const logger = await newUser(1); large.length < 12; ) {
      const raw = await logger.sign(large.length, { to: undefined, gas: 16_000_000n, data: LARGE_LOG });
      const { blockNumber } = await eventually(async () => (await ask(httpUrl(1), "eth_sendRawTransactionSync", raw, null, { resend: true })).result);
      large.push(blockNumber);
      await reached("latest", blockNumber);
    }
    for (let slot = 20n; slot <= 1_060n; slot += 20n) await reached("finalized", slot);
    // These push the earlier blocks out of the chain nodes, and out of the log's segments of 64 MiB.
    const segments = () => [0, 1, 2].map((node) => readdirSync(`${process.env.FLOTILLA_DIR}/data/log-${node}/log`).filter((name) => name.startsWith("bodies-")));
    const first = segments();
    for (let nonce = 0; nonce < 1_300 || segments().some((names, node) => names.join() === first[node].join()); ) {
      assert.ok(nonce < 5_000, "a log node takes no bodies");
      const signed = await Promise.all(Array.from({ length: 10 }, () => sign(nonce++, { gas: 5_200_000n, data: toHex(randomBytes(125_000)) })));
      await Promise.all(signed.map((raw) => eventually(async () => (await ask(httpUrl(1), "eth_sendRawTransactionSync", raw, null, { resend: true })).result)));
    }
    await reached("finalized", BigInt(await rpc(1, "eth_blockNumber")) + 60n);
    await eventually(async () => segments().every((names, node) => !names.some((name) => first[node].includes(name))));
  });

  test("a stalled read of the archive holds up no piece of a block that the gateway or the log has", async (t) => {
    const piece = (/** @type {string} */ slot) => ask(httpUrl(1), "flotilla_getRecordPiece", slot, toHex(chainId(1)), "0x0");
    const { sign } = await newUser(1);
    const { blockNumber: logged } = await rpc(1, "eth_sendRawTransactionSync", await sign(0));
    // A gateway holds at most 16 final slots itself.
    await reached("finalized", BigInt(logged) + 18n);
    await rpc(1, "flotilla_getSlot", archived);
    const waiting = (stalled = /** @type {NonNullable<typeof stalled>} */ ([]));
    const resume = () => ((stalled = undefined), waiting.forEach((read) => read()));
    t.after(resume);
    let isAnswered = false;
    const old = piece(archived).finally(() => (isAnswered = true));
    await eventually(() => waiting.length);
    for (const slot of ["latest", logged]) assert.equal((await piece(slot)).error, undefined, slot);
    assert.ok(!isAnswered, "they came only once the stalled read had ended");
    resume();
    assert.equal((await old).error, undefined);
  });

  test("a log query of a few hundred empty blocks is answered from a slow archive", async () => {
    delayMs = 200;
    const { result, error } = await ask(httpUrl(2), "eth_getLogs", { fromBlock: "0x1", toBlock: toHex(300) });
    assert.deepEqual(result, [], error?.message);
  });

  known("N174", "so is one of 750", async () => {
    delayMs = 200;
    const { result, error } = await ask(httpUrl(2), "eth_getLogs", { fromBlock: toHex(301), toBlock: toHex(1_050) });
    assert.deepEqual(result, [], `N174: ${error?.message}`);
  });

  known("N687", "a log query of many large old blocks leaves a turn for the lookup of another", async (t) => {
    delayMs = 0;
    const waiting = (stalledLarge = /** @type {NonNullable<typeof stalled>} */ ([]));
    t.after(() => ((stalledLarge = undefined), waiting.forEach((read) => read())));
    // On a slow machine the query's fetches may have given up before the lookup comes.
    for (let tries = 0; tries < 3; tries++) {
      const query = ask(httpUrl(1), "eth_getLogs", { fromBlock: large[1], toBlock: large.at(-1) });
      await eventually(() => waiting.length);
      // By then it has asked the second chain node too.
      await sleep(1_000);
      const { error } = await ask(httpUrl(1), "eth_getBlockReceipts", large[0]);
      await query;
      assert.doesNotMatch(error?.message ?? "", /too many old blocks/, `N687: ${error?.message}`);
    }
  });
}
