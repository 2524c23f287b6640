// A history server's lookups, searches and lists, against a follower's. DuckDB reads the same files.
// @ts-check

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync, readdirSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { keccak256, pad, toEventSelector, toHex } from "viem";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "3", "--slot-ms", "400");
const { COIN_LOGGER, call, chainIds, declaring, deploy, leg, send, system } = await import("./contracts.mjs");
const { FAUCET, ask, compileFile, connect, eventually, newUser, rpc } = await import("./support.mjs");
const { openSocket } = await import("./socket.mjs");
const { follow, scratch, start } = await import("./tools/follower.mjs");
const { reorg, skip } = await import("./tools/operator.mjs");

/** @import { Hex } from "viem" */

const [CHAINS, TRANSFER] = [[1, 2, 3], toEventSelector("Transfer(address,address,uint256)")];
const PAYEES = [0, 1, 2, 3].map((number) => toHex(0xfee000 + number, { size: 20 }));
const PATHS = ["any", ...CHAINS.map((chain) => `chain/${chain}`)];

let drawn = 59;
/** A seeded number below `count`. @param {number} count */
const below = (count) => Number(BigInt(keccak256(toHex(drawn++))) % BigInt(count));
/** @template T @param {T[]} items */
const any = (items) => items[below(items.length)];

/** Gives the hash of a transaction that got a receipt, unless it was too deep for a reorg's competitor to displace. */
async function displace() {
  const { client, address } = await newUser(1);
  await eventually(async () => BigInt(await rpc(1, "eth_getBalance", address, "finalized")));
  const request = await client.prepareTransactionRequest({ to: PAYEES[0], value: 1n });
  const [first, competitor] = await Promise.all([1n, 2n].map((value) => client.signTransaction(/** @type {any} */ ({ ...request, value }))));
  await rpc(1, "eth_sendRawTransactionSync", first);
  await reorg(4, competitor);
  const state = async () => (await rpc(1, "flotilla_getTransactionStatus", keccak256(first))).state;
  await eventually(async () => ["dropped", "final"].includes(await state()));
  return (await state()) === "dropped" ? keccak256(first) : undefined;
}

test("a history server", { skip }, async (t) => {
  const [dir, exports, index] = [process.env.FLOTILLA_DIR ?? "", ...["public", "index"].map((name) => `file://${join(scratch, name)}`)];
  const files = join(scratch, "index/index/v1");
  const indexer = (/** @type {string[]} */ ...flags) => start(t, "index", "--exports", exports, "--to", index, ...flags);
  const serve = async () => (await start(t, "history", "--archive", `file://${join(dir, "archive")}`, "--index", index, "--port", "0")).base;
  await start(t, "publish", "--dir", dir, "--to", exports);
  const indexers = [await indexer(), await indexer()];
  let server = await serve();
  const { base: follower } = await follow(t, "history");

  const juggler = await deploy(CHAINS, compileFile("payments/Juggler.sol").Juggler, [...chainIds(1), 3n]);
  await send(1, call(system, "run", CHAINS.map((chain) => leg(chain, { to: juggler.address, value: 10n ** 9n }))));
  const hashes = [pad("0x1"), await eventually(displace)];
  for (let round = 0; round < 20; round++) {
    const request = (/** @type {number} */ chain) => ({ ...call(juggler, "play", 100 * chain + round, 3), accessList: declaring(...CHAINS), gas: 15_000_000n });
    const receipts = await Promise.all(CHAINS.map((chain) => connect(chain, FAUCET).sendTransactionSync({ ...request(chain), throwOnReceiptRevert: false })));
    hashes.push(...receipts.map(({ transactionHash }) => transactionHash));
    if (round % 4 === 0) {
      await indexers.shift()?.kill();
      indexers.push(await indexer());
    }
  }
  const last = Number(await rpc(1, "eth_blockNumber")) + 1;
  /** Each merged run that has any transactions, the longest and newest first. */
  const runs = () =>
    readdirSync(files, { recursive: true, encoding: "utf8" }).sort().reverse().flatMap((path, _, all) => {
      const [, name, level, end] = /^(merged\/(\d)\/(\d+)-\w+)\.run$/.exec(path) ?? [];
      return all.includes(`${name}.parties.0.parquet`) ? [{ name, first: Number(end) + 1 - 16 ** Number(level), last: Number(end) }] : [];
    });
  await eventually(() => runs().length);
  for (const base of [server, follower]) await eventually(async () => (await ask(`${base}/chain/1`, "eth_getBlockByNumber", toHex(last), false)).result);

  /** Gives the answer, which must be the same from both. @param {string} path @param {string} method @param {unknown[]} params */
  async function same(path, method, ...params) {
    const onceCurrent = (/** @type {string} */ base) =>
      eventually(() => ask(`${base}/${path}`, method, ...params).then((reply) => !/has not caught up/.test(reply.error?.message ?? "") && reply));
    const [ours, theirs] = await Promise.all([server, follower].map(onceCurrent));
    for (const { result } of [ours, theirs]) delete result?.searchedThrough;
    assert.deepEqual([ours.error, theirs.error, ours.result], [undefined, undefined, theirs.result], JSON.stringify([path, method, params]));
    return ours.result;
  }

  await t.test("finds transactions by hash as a follower does", async () => {
    const stages = new Set();
    for (const hash of hashes) {
      await Promise.all(PATHS.map((path) => same(path, "eth_getTransactionReceipt", hash)));
      await same(any(PATHS.slice(1)), "eth_getTransactionByHash", hash);
      await same(any(PATHS), "flotilla_getJournal", hash);
      stages.add((await same(any(PATHS), "flotilla_getTransactionStatus", hash)).state);
    }
    assert.deepEqual([...stages], ["unknown", "dropped", "final"]);
  });

  await t.test("finds the same logs for seeded filters, whole and by a cursor", async () => {
    const some = (/** @type {Hex[]} */ words) => any([null, null, any(words), [any(words), any(words)]]);
    const parties = [juggler.address, ...PAYEES].map((address) => pad(address));
    let found = 0;
    for (let round = 0; round < 200; round++) {
      const [fromBlock, toBlock] = [any([0, below(last)]), any([last, below(last)])].sort((a, b) => a - b).map((number) => toHex(number));
      const filter = { fromBlock, toBlock, address: some([juggler.address, COIN_LOGGER, PAYEES[0]]), topics: [some([TRANSFER, TRANSFER, pad("0x1")]), some(parties), some(parties)] };
      found += Math.sign((await same(any(PATHS.slice(1)), "eth_getLogs", filter)).length);
      const url = any(PATHS);
      const [ours, theirs] = await Promise.all([server, follower].map(async (base) => {
        /** @type {unknown[]} */
        const logs = [];
        for (let page = { logs: [], cursor: null, hasMore: true }; page.hasMore; logs.push(...page.logs)) page = (await ask(`${base}/${url}`, "flotilla_getLogsAfter", filter, page.cursor)).result;
        return logs;
      }));
      assert.deepEqual(ours, theirs, JSON.stringify([url, filter]));
    }
    assert.ok(found > 30 && found < 190, `${found} filters found logs`);
  });

  await t.test("feeds old logs, with checkpoints in the blocks that it skips", async (inner) => {
    const socket = await openSocket(`${server.replace("http", "ws")}/any`);
    inner.after(socket.close);
    const filter = { fromBlock: "0x0", address: juggler.address, topics: [null, null, pad(PAYEES[1])] };
    const { logs } = (await ask(`${follower}/any`, "flotilla_getLogsAfter", { ...filter, toBlock: toHex(last) })).result;
    await same("any", "eth_syncing");
    const items = await socket.subscribe("flotilla_executedLogs", filter, { checkpoints: true });
    await eventually(() => items.some(({ resumeFrom }) => Number(resumeFrom) > last));
    assert.deepEqual(items.filter(({ resumeFrom }) => !resumeFrom), logs);
  });

  await t.test("lists the same transactions, in pages whose cursors both take", async () => {
    for (const address of [juggler.address, ...PAYEES]) {
      let [cursor, count] = [null, 0];
      do {
        const page = await same("any", "flotilla_getTransactionsByAddress", address, { cursor, limit: 1 + below(20) });
        [cursor, count] = [page.cursor, count + page.transactions.length];
      } while (cursor);
      assert.ok(count > 10);
    }
    assert.deepEqual(await same("any", "flotilla_getTransactionsByAddress", `0x${"ab".repeat(20)}`), { transactions: [], cursor: null });
  });

  await t.test("has files that the manual's queries read in DuckDB", async () => {
    const manual = readFileSync(join(import.meta.dirname, "../../docs/build/history.md"), "utf8");
    const queries = (/```sql\n(.*?)```/s.exec(manual)?.[1] ?? "").replaceAll("s3://public/net", join(scratch, "index")).split(";\n").slice(0, -1);
    const [run] = runs();
    const differences = ["transactions", "terms", "parties"].map((table) => {
      const [own, slots] = [`FROM '${files}/${run.name}.${table}.*.parquet'`, `FROM '${files}/${table}/*/*.parquet' WHERE block_number BETWEEN ${run.first} AND ${run.last}`];
      return `SELECT count(*) FROM ((${own} EXCEPT ALL ${slots}) UNION ALL (${slots} EXCEPT ALL ${own}))`;
    });
    const [python, script] = [".venv/bin/python", "duckdb_query.py"].map((path) => join(import.meta.dirname, path));
    const [payments, listed, blocks, ...counts] = JSON.parse((await promisify(execFile)(python, [script, ...queries, ...differences])).stdout);
    const { transactions } = await same("any", "flotilla_getTransactionsByAddress", PAYEES[1], { limit: 1_000 });
    assert.deepEqual(listed, transactions.map((/** @type {any} */ it) => [Number(it.blockNumber), Number(it.chainId), it.hash.slice(2).toUpperCase()]));
    const { logs } = (await ask(`${follower}/any`, "flotilla_getLogsAfter", { fromBlock: "0x0", toBlock: toHex(last), topics: [null, null, pad(PAYEES[1])] })).result;
    assert.deepEqual(new Set(blocks.map(String)), new Set(logs.map((/** @type {any} */ it) => `${Number(it.blockNumber)},${Number(it.chainId)}`)));
    assert.ok(payments.length > 3);
    assert.deepEqual(counts, [[[0]], [[0]], [[0]]]);
  });

  await t.test("names a merged file that is lost, until `index --from` has written it again", async () => {
    const newest = Number((await same("any", "eth_getTransactionReceipt", hashes.at(-1))).blockNumber);
    await eventually(() => runs().some((run) => run.last >= newest));
    // With no indexer the server falls behind, and then gives no first page.
    const { cursor } = await same("any", "flotilla_getTransactionsByAddress", PAYEES[0], { limit: 1 });
    await Promise.all(indexers.map(({ kill }) => kill()));
    for (const level of readdirSync(join(files, "merged"))) {
      for (const name of readdirSync(join(files, "merged", level)).filter((it) => it.endsWith(".parquet"))) rmSync(join(files, "merged", level, name));
    }
    server = await serve();
    /** @type {[string, string, ...unknown[]][]} */
    const reads = [
      ["any", "eth_getTransactionReceipt", hashes[1]],
      ["chain/1", "eth_getLogs", { fromBlock: "0x0", toBlock: toHex(last), address: COIN_LOGGER }],
      ["any", "flotilla_getTransactionsByAddress", PAYEES[0], { cursor }],
    ];
    for (const [path, ...read] of reads) assert.match((await ask(`${server}/${path}`, ...read)).error?.message ?? "", /lacks block \d+\. `flotilla index --from/);
    await indexer("--from", "1");
    for (const [path, ...read] of reads) {
      await eventually(async () => !(await ask(`${server}/${path}`, ...read)).error);
      await same(path, ...read);
    }
  });
});
