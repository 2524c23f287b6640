// Tests and expected failures that need an operator's commands: a pause, quotas, the index, exports and a restore.
// @ts-check

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { appendFileSync, cpSync, existsSync, readFileSync, readdirSync, rmSync, statSync, truncateSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { blake3 } from "@noble/hashes/blake3";
import { http, pad, toHex } from "viem";
import { generatePrivateKey, privateKeyToAddress } from "viem/accounts";
import { known } from "./known.mjs";
import { useOwnCluster } from "./tools/cluster.mjs";

let endGateway = () => {};
after(() => endGateway());
await useOwnCluster("--chains", "1", "--slot-ms", "100");
const { createSender } = await import(join(import.meta.dirname, "../../sdk/src/index.mjs"));
const { FAUCET, ask, connect, eventually, httpUrl, newUser, post, reached } = await import("./support.mjs");
const { scratch, start } = await import("./tools/follower.mjs");
const { pidsOf, restart, skip, urlAt } = await import("./tools/operator.mjs");

/** @import { TestContext } from "node:test" */

const { FLOTILLA_BINARY: binary = "", FLOTILLA_DIR: dir = "" } = process.env;
const PAYEE = pad("0xbee", { size: 20 });

/** @param {string[]} args */
const operate = (...args) => promisify(execFile)(binary, [...args, "--dir", dir]);

async function pay() {
  const { transactionHash: hash, blockNumber } = await connect(1, FAUCET).sendTransactionSync({ to: PAYEE, value: 1n });
  return { hash, block: Number(blockNumber) };
}

/** The path of a file under `folder`, once there is one. @param {string} folder @param {RegExp} pattern */
const fileIn = async (folder, pattern) =>
  join(folder, await eventually(() => readdirSync(folder, { recursive: true, encoding: "utf8" }).find((path) => pattern.test(path))));

/** A new store of exports that begin at block `from`, and of their index. @param {TestContext} t @param {number} from */
async function pipeline(t, from) {
  const folder = join(scratch, t.name.replaceAll(/\W/g, ""));
  const url = `file://${folder}`;
  await reached("finalized", BigInt(from));
  const publisher = await start(t, "publish", "--dir", dir, "--to", url, "--from", `${from}`);
  const index = (/** @type {string[]} */ ...flags) => start(t, "index", "--exports", url, "--to", url, ...flags);
  /** The URL of a new history server, once it has this block. @param {number} block */
  const serve = async (block) => {
    const server = `${(await start(t, "history", "--archive", `file://${dir}/archive`, "--index", url, "--port", "0")).base}/chain/1`;
    for (let step = from; step < block; ) {
      step = Math.min(step + 40, block);
      // The block itself may have the `stateRoot` of one before the index.
      await eventually(async () => (await ask(server, "flotilla_getSlot", toHex(step))).result);
    }
    return server;
  };
  return { folder, url, publisher, index, indexer: await index(), serve };
}

if (!skip) {
  test("a history server is not ready with only the first block, whose timestamp is zero", async (t) => {
    const { folder, url, indexer, serve } = await pipeline(t, 1);
    const server = await serve(3);
    assert.equal((await ask(server, "flotilla_getSlot", "0x1")).result.timestamp, "0x0");
    await indexer.kill();
    const entries = join(folder, "index/v1/slots/00000000");
    const second = readFileSync(join(entries, "000000000002"));
    for (const name of readdirSync(entries)) if (Number(name) !== 1) rmSync(join(entries, name));
    const starting = start(t, "history", "--archive", `file://${dir}/archive`, "--index", url, "--port", "0");
    await sleep(500);
    writeFileSync(join(entries, "000000000002"), second);
    assert.match((await starting).output, /^ready: block 2 /m);
  });

  test("index --from mends a merged run of an index that began late", async (t) => {
    // Its run of 16 blocks is whole, and the run of 256 above that lacks its start.
    const { hash, block } = await eventually(() => pay().then((paid) => paid.block % 256 > 40 && paid.block % 256 < 220 && paid));
    const { folder, index, indexer, serve } = await pipeline(t, block - 20);
    const past = 256 * Math.ceil(block / 256) + 17;
    const lookUp = (/** @type {string} */ server) => ask(server, "eth_getTransactionReceipt", hash);
    const first = await serve(past);
    await eventually(async () => (await lookUp(first)).result);
    const run = `merged/1/0*${16 * Math.ceil(block / 16)}-\\w+`;
    await fileIn(folder, new RegExp(`${run}\\.run$`));
    await indexer.kill();
    const file = await fileIn(folder, new RegExp(`${run}\\.transactions\\.0\\.parquet$`));
    const damaged = readFileSync(file).reverse();
    writeFileSync(file, damaged);

    const second = await serve(block);
    const from = await eventually(async () => /index --from (\d+)/.exec((await lookUp(second)).error?.message ?? "")?.[1]);
    assert.equal((await index("--from", from)).code, null);
    assert.ok(!existsSync(file) || !readFileSync(file).equals(damaged), "it is ready, and the file is still damaged");
  });

  test("index --from mends a file that should have no rows", async (t) => {
    const { block } = await pay();
    const { folder, index, indexer, serve } = await pipeline(t, block);
    await serve(block + 2);
    await indexer.kill();
    const [paid, empty] = await Promise.all([block, block + 1].map((number) => fileIn(folder, new RegExp(`payments/\\d+/0*${number}\\.parquet$`))));
    for (const file of [paid, empty]) truncateSync(file, 10);
    await index("--from", `${block}`);
    for (const file of [paid, empty]) assert.ok(statSync(file).size > 10, `${file} is still cut short`);
  });

  test("an auditor refuses an export that the publisher has not signed", async (t) => {
    const { block } = await pay();
    const { folder, url, publisher, serve } = await pipeline(t, block);
    await serve(block + 3);
    await publisher.kill();
    // With no gap after them, which a killed publisher may leave.
    const slots = join(folder, "exports/slots");
    for (const name of readdirSync(slots)) if (!(Number(name) <= block + 3)) rmSync(join(slots, name));
    const audit = () => operate("verify", "--exports", url, "--trust-slot", `${block}`).then(() => "", (error) => `${error.stdout}${error.stderr}`);
    assert.equal(await audit(), "");

    // An export ends with a signature of 65 bytes, and a hash of all before that.
    const file = await fileIn(slots, new RegExp(`^0*${block + 2}$`));
    const body = readFileSync(file).subarray(0, -32);
    assert.equal(body.at(-66), 65);
    writeFileSync(file, Buffer.concat([body.fill(0, body.length - 65), blake3(body)]));
    assert.match(await audit(), /not checked.*is signed by nobody/s);
  });

  known("N2000", "an export whose roots were altered is not taken for the network's", async (t) => {
    const { block } = await pay();
    const { folder, url, publisher, serve } = await pipeline(t, block);
    await serve(block + 2);
    await publisher.kill();
    // Its roots come first.
    const file = await fileIn(join(folder, "exports/slots"), new RegExp(`^0*${block + 1}$`));
    const body = readFileSync(file).subarray(0, -32);
    body[10] ^= 1;
    writeFileSync(file, Buffer.concat([body, blake3(body)]));
    const said = await operate("verify", "--exports", url, "--trust-slot", `${block}`).then(() => assert.fail(), (error) => `${error.stdout}${error.stderr}`);
    assert.doesNotMatch(said, /invalid/, "N2000: it blames the network");
  });

  test("publishers have a key that can change nothing, and servers believe only what the indexer has signed", async (t) => {
    const { block } = await pay();
    const [own, key, folder] = ["publisher", "indexer.key", "signed"].map((name) => join(scratch, name));
    const url = `file://${folder}`;
    for (const name of ["genesis.json", "population.json", "keys/publisher.pem"]) cpSync(join(dir, name), join(own, name));
    writeFileSync(join(own, "config.toml"), readFileSync(join(dir, "config.toml"), "utf8").replace("./archive", `file://${dir}/archive`));
    await reached("finalized", BigInt(block));
    const { output } = await start(t, "publish", "--dir", own, "--to", url, "--from", `${block}`);
    const publisher = /--publisher (0x\w+)/.exec(output)?.[1] ?? assert.fail(output);
    cpSync(join(own, "keys/publisher.pem"), join(own, "keys/operator.pem"));
    await assert.rejects(promisify(execFile)(binary, ["reorg", "--depth", "0", "--dir", own]));
    await assert.rejects(promisify(execFile)(binary, ["verify", "--exports", url, "--trust-slot", `${block}`, "--publisher", PAYEE]), /not by the publisher/);

    const index = (/** @type {string[]} */ ...flags) => start(t, "index", "--exports", url, "--to", url, "--publisher", publisher, ...flags);
    const keyless = await index();
    await fileIn(folder, new RegExp(`v1/slots/\\d+/0*${block + 2}$`));
    await keyless.kill();
    const secret = generatePrivateKey();
    writeFileSync(key, secret.slice(2));
    await index("--key", key);
    const flags = ["--indexer", privateKeyToAddress(secret), "--reads-per-second", "50", "--port", "0"];
    const server = `${(await start(t, "history", "--archive", `file://${dir}/archive`, "--index", url, ...flags)).base}/any`;
    const payments = () => ask(server, "flotilla_getPaymentsAfter", { fromBlock: toHex(block), toBlock: toHex(block) });
    await eventually(async () => /lacks the indexer's signature/.test((await payments()).error?.message ?? ""));
    await index("--key", key, "--adopt");
    assert.equal((await eventually(async () => (await payments()).result)).payments.length, 1);

    const replies = await (await post(server, Array(1_000).fill({ id: 0, method: "net_version" }))).text();
    assert.match(replies, /quota/);
  });

  test("onRefusal hears of a refusal that asks for a retry, before the retry", async (t) => {
    const [{ account }, stop] = [await newUser(1), new AbortController()];
    let [sends, refusals] = [0, 0];
    const transport = http(httpUrl(1), { timeout: 60_000, onFetchRequest: (_, { body }) => void (sends += Number(`${body}`.includes("eth_sendRawTransaction"))) });
    const sender = createSender(connect(1, account, transport), { chainIds: [], gas: 21_000n, expiresInMs: 300_000 });
    const { sign } = await newUser(1);
    await operate("pause");
    t.after(() => operate("resume"));
    let nonce = 0;
    await eventually(async () => (await ask(httpUrl(1), "eth_sendRawTransactionSync", await sign(nonce++))).error?.data?.reason === "paused");
    const sent = sender.send({ to: PAYEE, value: 1n, signal: stop.signal, onRefusal: () => refusals++ });
    const ended = assert.rejects(sent, { name: "UnknownOutcomeError" });
    await eventually(() => sends > 2).finally(() => stop.abort());
    await ended;
    assert.equal(refusals, 1, "it was refused twice, and has heard nothing");
  });

  test("a client whose other sends have used up its quota can make a priority call", async (t) => {
    const cancel = { to: PAYEE, data: "0xca0ce100" };
    await operate("params", "set", `priority_calls=1:${cancel.to}:${cancel.data}`);
    await eventually(() => pay().catch(() => {}));
    const config = join(dir, "config.toml");
    const before = readFileSync(config);
    appendFileSync(config, "\n[quotas]\nsends_per_second = 20\nreads_per_second = 1000\n");
    endGateway = await restart("gateway-1");
    t.after(() => writeFileSync(config, before));
    const warmUp = await (await newUser(1)).sign(0, cancel);
    await eventually(() => ask(urlAt(1, 1), "eth_sendRawTransactionSync", warmUp, null, { resend: true }).then(({ result }) => result, () => {}));
    // The quota may gain a turn just before a cancel.
    for (let tries = 0; tries < 10; tries++) {
      const [quoter, canceller] = [await newUser(1), await newUser(1)];
      const signed = await Promise.all([...Array.from({ length: 60 }, (_, nonce) => quoter.sign(nonce)), canceller.sign(0, cancel)]);
      const replies = await (await post(urlAt(1, 1), signed.map((raw, id) => ({ id, method: "eth_sendRawTransaction", params: [raw] })))).json();
      assert.notEqual(replies.at(-1).error?.data?.reason, "quota", "the cancel was refused for the quota");
      await sleep(1_000);
    }
  });

  // It ends the cluster.
  test("a history server that runs on gives no receipt that a restore has given up", async (t) => {
    const { block: from } = await pay();
    await reached("finalized", BigInt(from + 2));
    const { hash, block } = await pay();
    const server = await (await pipeline(t, from)).serve(block + 70);
    const [receipt, payments] = [() => ask(server, "eth_getTransactionReceipt", hash), () => ask(server, "flotilla_getPaymentsAfter", { fromBlock: toHex(block) })];
    for (const read of [receipt, payments]) await eventually(async () => (await read()).result);

    const pids = pidsOf("");
    for (const pid of pids) process.kill(pid, "SIGKILL");
    await eventually(() => !pids.some((pid) => existsSync(`/proc/${pid}`)));
    const lost = await fileIn(join(dir, "archive"), new RegExp(`/0*${block - 1}\\.record$`));
    // With no snapshot, the restore does the same at any slot.
    for (const path of [join(dir, "data"), lost, join(lost, "../shards/snapshots")]) rmSync(path, { recursive: true, force: true });
    const { stdout, stderr } = await operate("restore", "--force");
    assert.match(stdout + stderr, /LOST/);
    // By this it shows that it knows.
    await eventually(async () => (await payments()).error);
    assert.ok(!(await receipt()).result, "it still gives that receipt");
  });
}
