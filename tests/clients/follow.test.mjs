// `flotilla follow`: a node with no keys that verifies every final record and keeps all history.
// @ts-check

import assert from "node:assert/strict";
import { once } from "node:events";
import { cpSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { keccak256, pad, toEventSelector, toHex } from "viem";
import { known } from "./known.mjs";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "3", "--slot-ms", "200");
const { call, leg, send, system } = await import("./contracts.mjs");
const { ask, calldata, chainId, eventually, httpUrl, newCounter, newUser, reached, rpc } = await import("./support.mjs");
const { openSocket } = await import("./socket.mjs");
const { follow, scratch } = await import("./tools/follower.mjs");
const { reorg, skip } = await import("./tools/operator.mjs");
const { open, skip: noBrowser } = await import("./tools/status-page.mjs");
const { startPonder } = await import("./tools/ponder.mjs");

const { FLOTILLA_GATEWAY: gateway = "" } = process.env;
const PAYEE = /** @type {const} */ (`0x${"9a".repeat(20)}`);
const TRACER = { tracer: "callTracer" };

/** The URL of a gateway whose replies are changed. @param {(reply: string) => string} change */
async function changing(change) {
  const proxy = createServer(async (request, response) => {
    const reply = await fetch(gateway + request.url, { method: "POST", body: await text(request) });
    response.end(change(await reply.text()));
  });
  await once(proxy.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (proxy.address()).port}`;
}

/** Pays on chains 2 and 3, and counts on 2. Gives reads of that slot, with what a gateway said while it had the state. */
async function pay() {
  const [to, { address, client }] = [await newCounter(2), await newUser(1)];
  await send(1, call(system, "run", [2, 3].map((chain) => leg(chain, { to: address, value: 10n }))));
  const legs = [leg(2, { to: PAYEE, value: 2n }), leg(3, { to: PAYEE, value: 3n }), leg(2, { to, data: calldata("add", 7n) })];
  const { transactionHash: hash, blockNumber } = await client.sendTransactionSync(call(system, "run", legs));
  await reached("finalized", blockNumber);
  const at = toHex(blockNumber);
  /** @type {[number, string, ...unknown[]][]} */
  const reads = [
    [2, "eth_getBalance", PAYEE, at], [2, "eth_getBalance", PAYEE, toHex(blockNumber - 1n)], [1, "eth_getTransactionCount", address, at],
    [2, "eth_call", { to, data: calldata("count") }, at], [2, "eth_getCode", to, at], [1, "debug_traceTransaction", hash, TRACER],
    [2, "debug_traceBlockByNumber", at, TRACER], [3, "eth_getTransactionReceipt", hash], [1, "eth_getBlockByNumber", at, true],
    [1, "eth_getBlockByNumber", "0x0", false], [2, "eth_getLogs", { fromBlock: "0x0", toBlock: at }], [1, "flotilla_getJournal", hash],
    [1, "flotilla_getTransactionStatus", hash], [1, "flotilla_getSlot", at], [1, "eth_getTransactionReceipt", pad("0x1")],
    [2, "flotilla_getProof", to, ["0x0", "0x5"], at], [3, "flotilla_getProof", PAYEE, [], toHex(blockNumber - 1n)],
  ];
  const answers = await Promise.all(reads.map((read) => rpc(...read)));
  /** @param {string} base */
  const compare = async (base) => {
    await eventually(async () => BigInt((await ask(`${base}/chain/1`, "eth_blockNumber")).result) >= blockNumber);
    for (const [nth, [chain, ...read]] of reads.entries()) {
      const { result, error } = await ask(`${base}/chain/${chain}`, ...read);
      assert.deepEqual(error ?? result, answers[nth], read[0]);
    }
  };
  return { hash, at, compare };
}

test("a follower", { skip }, async (t) => {
  const first = await pay();
  await reorg(2);
  let follower = await follow(t, "all");

  await t.test("gives a gateway's answers, and resumes after a crash", async () => {
    await first.compare(follower.base);
    await follower.kill();
    cpSync(join(scratch, "all"), join(scratch, "older"), { recursive: true });
    const second = await pay();
    follower = await follow(t, "all");
    await second.compare(follower.base);
  });

  await t.test("feeds new logs, and lists an address's transactions in pages", async () => {
    const socket = await openSocket(`${follower.base.replace("http", "ws")}/chain/3`);
    t.after(socket.close);
    const [logs, { hash }] = [await socket.subscribe("logs", { topics: [null, null, pad(PAYEE)] }), await pay()];
    assert.equal((await eventually(() => logs[0])).transactionHash, hash);
    const page = async (/** @type {unknown} */ cursor) => (await ask(`${follower.base}/any`, "flotilla_getTransactionsByAddress", PAYEE, { cursor, limit: 5 })).result;
    const newer = await page(null);
    assert.deepEqual(newer.transactions.slice(0, 2).map((/** @type {any} */ it) => [it.hash, Number(it.chainId)]), [[hash, chainId(2)], [hash, chainId(3)]]);
    assert.deepEqual(await page(newer.cursor), { transactions: [{ hash: first.hash, chainId: toHex(chainId(3)), blockNumber: first.at }], cursor: null });
  });

  await t.test("has a status page that looks up an address", { skip: noBrowser }, async (inner) => {
    const { page, follow: lookUp } = await open(inner, follower.base);
    await lookUp(PAYEE);
    await page.getByRole("row", { name: `3 ${first.hash}` }).getByRole("button").click();
    await page.getByRole("status").getByText(`final in slot ${Number(first.at)}, on chains 1, 2, 3`).waitFor();
  });

  await t.test("lets Ponder index coin transfers from block 0, to totals that match the balances", async (inner) => {
    const chains = Object.fromEntries([2, 3].map((chain) => [`chain${chain}`, { id: chainId(chain), rpc: `${follower.base}/chain/${chain}` }]));
    const last = BigInt(await rpc(1, "eth_blockNumber"));
    await reached("finalized", last + 35n);
    const { rows } = await startPonder(inner, "ponder-deposits", { CHAINS: JSON.stringify(chains), PAYEE, START_BLOCK: "0", END_BLOCK: `${last}` });
    const seen = await eventually(() => rows().then((all) => (all.length >= 6 ? all : undefined)));
    for (const chain of [2, 3]) {
      const total = seen.reduce((sum, row) => sum + (row.chainId === chainId(chain) ? row.amount : 0), 0);
      assert.equal(total, Number(await rpc(chain, "eth_getBalance", PAYEE)));
    }
  });

  await t.test("keeps what gateways have forgotten, and can hold only some chains", async () => {
    await eventually(async () => /historical state/.test((await ask(httpUrl(2), "eth_getBalance", PAYEE, first.at)).error?.message ?? ""));
    await first.compare(follower.base);
    const some = await follow(t, "some", gateway, "--chains", "1,2");
    assert.equal((await ask(`${some.base}/chain/2`, "eth_getBalance", PAYEE)).result, "0x6");
    assert.match((await ask(`${some.base}/chain/1`, "debug_traceTransaction", first.hash, TRACER)).error?.message ?? "", /does not hold chain 3/);
    assert.equal((await ask(`${some.base}/chain/1`, "eth_sendRawTransaction", "0x")).error?.code, -32601);
    await some.kill();
    assert.match((await follow(t, "some")).output, /follows --chains 1,2/);
  });

  await t.test("stops at a changed record or root", async () => {
    const [{ blocks }, record] = [await rpc(1, "flotilla_getSlot", first.at), await rpc(1, "flotilla_getRecord", first.at)];
    for (const [name, right, cause] of [["root", blocks[1].stateRoot, /state roots/], ["record", record, /commits to/]]) {
      const wrong = right.slice(0, -1) + (right.endsWith("0") ? "1" : "0");
      const { code, output } = await follow(t, name, await changing((reply) => reply.replace(right, wrong)));
      assert.ok(code === 1 && output.includes(`the record of slot ${Number(first.at)} is wrong`) && cause.test(output), output);
    }
    await follower.kill();
    const younger = await changing((reply) => JSON.stringify({ result: { ...JSON.parse(reply).result, slot: "0x1" } }));
    assert.match((await follow(t, "all", younger)).output, /another network or history/);
    const refusing = await changing((reply) => JSON.stringify({ result: { ...JSON.parse(reply).result, slot: "0xffffff", hash: pad("0x1") } }));
    assert.match((await follow(t, "all", refusing)).output, /another network or history/);
  });

  await t.test("refuses a copy with one database that is older than its state, and catches up a state that is older", async () => {
    for (const database of ["versions", "blocks", "addresses", "state"]) {
      const path = (/** @type {string} */ name) => join(scratch, name, "follower", database);
      cpSync(join(scratch, "all"), join(scratch, "mixed"), { recursive: true, filter: (from) => from !== path("all") });
      cpSync(path("older"), path("mixed"), { recursive: true });
      const { base, output, kill } = await follow(t, "mixed");
      if (database === "state") assert.equal((await ask(`${base}/chain/2`, "eth_getBalance", PAYEE)).result, "0x6");
      else assert.match(output, /the store lacks part of slot/);
      await kill();
      rmSync(join(scratch, "mixed"), { recursive: true });
    }
  });
});

test("a follower says only what it knows", { skip }, async (t) => {
  let isCut = false;
  const { base } = await follow(t, "truthful", await changing((reply) => (isCut ? "" : reply)), "--chains", "1");
  const own = (/** @type {string} */ method, /** @type {unknown[]} */ ...params) => ask(`${base}/chain/1`, method, ...params);
  const holds = (/** @type {bigint} */ block) => eventually(async () => (await own("flotilla_getStatus")).result.finalSlot >= block);

  await t.test("its tags name a block that it has", async () => {
    for (const tag of ["latest", "pending"]) {
      // The code returns NUMBER.
      const numbers = [(await own("eth_call", { data: "0x435f5260205ff3" }, tag)).result, (await own("eth_getBlockByNumber", tag, false)).result.number];
      const { finalSlot } = (await own("flotilla_getStatus")).result;
      assert.ok(numbers.every((number) => Number(number) <= finalSlot), `${tag}: ${numbers} at ${finalSlot}`);
    }
  });

  await t.test("it lists coin from a contract, an ERC-1155 transfer and a leg at home", async () => {
    const [paid, given, called] = /** @type {`0x${string}`[]} */ (["a1", "a2", "a3"].map((byte) => `0x${byte.repeat(20)}`));
    const { client } = await newUser(1);
    const event = toEventSelector("TransferSingle(address,address,address,uint256,uint256)");
    for (const [party, request] of /** @type {[string, any][]} */ ([
      [paid, { data: `0x5f5f5f5f3473${paid.slice(2)}5af100`, value: 1n, gas: 200_000n }],
      [given, { data: `0x73${given.slice(2)}5f5f7f${event.slice(2)}60405fa400` }],
      [called, call(system, "run", [leg(1, { to: called })])],
    ])) {
      const { transactionHash, blockNumber } = await client.sendTransactionSync(request);
      await holds(blockNumber);
      assert.equal((await ask(`${base}/any`, "flotilla_getTransactionsByAddress", party)).result.transactions[0]?.hash, transactionHash, party);
    }
  });

  await t.test("it lists a contract that passes on all that it is paid, unless that reverts", async () => {
    const { client } = await newUser(1);
    const lists = async (/** @type {string} */ party) => (await ask(`${base}/any`, "flotilla_getTransactionsByAddress", party)).result.transactions;
    for (const [ending, stands] of [["5f5ff3", true], ["5f5ffd", false]]) {
      const code = `5f5f5f5f3473${PAYEE.slice(2)}5af1${ending}`;
      const { contractAddress: forwarder } = await client.sendTransactionSync({ data: `0x7e${code}5f52601f6001f3` });
      const { transactionHash, blockNumber } = await client.sendTransactionSync({ data: `0x5f5f5f5f3473${forwarder?.slice(2)}5af100`, value: 1n, gas: 200_000n });
      await holds(blockNumber);
      assert.equal((await lists(`${forwarder}`))[0].hash === transactionHash, stands);
    }
  });

  await t.test("it traces a payment whose frame later crosses to a chain that it lacks", async () => {
    const { client } = await newUser(1);
    const sign = async (/** @type {any} */ request, nonce = 0) => client.signTransaction(/** @type {any} */ ({ ...(await client.prepareTransactionRequest(request)), nonce }));
    const [payment, later] = [await sign({ to: PAYEE, value: 1n }), await sign(call(system, "run", [leg(2, { to: PAYEE })]), 1)];
    const waiting = rpc(1, "eth_sendRawTransactionSync", later);
    await eventually(() => rpc(1, "eth_getRawTransactionByHash", keccak256(later)));
    const [{ transactionHash, blockNumber }] = await Promise.all([rpc(1, "eth_sendRawTransactionSync", payment), waiting.catch(() => {})]);
    await holds(BigInt(blockNumber));
    const { result, error } = await own("debug_traceTransaction", transactionHash, TRACER);
    assert.equal(error ?? result.value, "0x1");
  });

  await t.test("its feeds give checkpoints, and stay open", async (inner) => {
    const socket = await openSocket(`${base.replace("http", "ws")}/any`);
    inner.after(socket.close);
    await socket.subscribe("flotilla_revisions");
    const logs = await socket.subscribe("flotilla_executedLogs", {}, { checkpoints: true });
    await eventually(() => logs.filter((item) => item.resumeFrom).length >= 2);
  });

  await t.test("without its gateway it has no latest block, and says how old its newest is", async () => {
    isCut = true;
    await eventually(async () => (await own("eth_syncing")).error);
    for (const { error } of [await own("eth_blockNumber"), await own("eth_getBalance", PAYEE)]) assert.equal(error?.code, -32002);
    const { timestamp } = (await own("eth_getBlockByNumber", "finalized", false)).result;
    const age = Date.now() - Number(timestamp) * 1000;
    const { sealedAgoMs, stall, follows } = (await own("flotilla_getStatus")).result;
    assert.deepEqual([sealedAgoMs >= age, stall.cause, follows], [true, "this node has not caught up with the network", [chainId(1)]]);
    const ends = [{}, { toBlock: "finalized" }, { fromBlock: "0x0", toBlock: await rpc(1, "eth_blockNumber") }, { fromBlock: "0x0", toBlock: "0x1" }, { fromBlock: "0x0", toBlock: "finalized" }];
    const pages = await Promise.all(ends.map((filter) => own("flotilla_getLogsAfter", filter)));
    assert.deepEqual(pages.map(({ error }) => error?.code), [-32002, -32002, -32002, undefined, undefined]);
    isCut = false;
    await eventually(async () => (await own("eth_blockNumber")).result);
  });
});

if (!skip) {
  known("N438", "a follower can start without the genesis", async (t) => {
    const withoutGenesis = await changing((reply) => (/"genesis":|"bytes":"0x\w/.test(reply) ? '{"error":{"code":-32000,"message":"no genesis here"}}' : reply));
    assert.doesNotMatch((await follow(t, "late", withoutGenesis)).output, /no genesis here/, "N438: it asks for the genesis");
  });
}
