// A feed that is resumed skips nothing. Gateways 0 and 1 are full, and gateway 2 only sends. Only gateway 1 is restarted.
// @ts-check

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { http, toHex } from "viem";
import { asFromRelease040 } from "./cursors.mjs";
import { openSocket } from "./socket.mjs";
import { useOwnCluster } from "./tools/cluster.mjs";

const otherNetwork = process.env.FLOTILLA_GATEWAY;
await useOwnCluster("--chains", "2", "--gateways", "3", "--slot-ms", "500");
const { FAUCET, SYSTEM, ask, calldata, chainId, connect, eventually, newCounter, newUser, reached, rpc } = await import("./support.mjs");
const { newLogger, place } = await import("./logger.mjs");
const { paused, reorg, restart, skip, urlAt } = await import("./tools/operator.mjs");

const AFTER = "flotilla_getLogsAfter";
/** @type {(() => void)[]} */
const restarted = [];
process.on("exit", () => restarted.forEach((end) => end()));

async function restartGateway(whileDown = async () => {}) {
  restarted.push(await restart("gateway-1", whileDown));
  await eventually(async () => (await ask(urlAt(1, 1), "eth_blockNumber").catch(() => undefined))?.result);
}

const head = async () => Number(await rpc(1, "eth_blockNumber"));
/** Abandons every slot that is not final. */
const reorgAll = () => eventually(() => rpc(1, "flotilla_getStatus").then((it) => reorg(it.sealedSlot - it.finalSlot)).catch(() => false));
/** A log without the fields that only Flotilla's feeds add. @param {any} log */
const standard = ({ chainId: _chainId, branch: _branch, frame: _frame, rank: _rank, ...log }) => log;

/** Applies a reply to the logs that a client holds. A removal must undo the newest. @param {any[]} held @param {any[]} logs */
function apply(held, logs) {
  for (const log of logs) {
    if (log.removed) assert.deepEqual(log, { ...held.pop(), removed: true });
    else held.push(log);
  }
  return held;
}

/** Every reply's logs, up to the newest block. @param {string} url @param {object} filter @param {string} [cursor] */
async function drain(url, filter, cursor) {
  for (const replies = /** @type {any[][]} */ ([]); ; ) {
    const { result, error } = await ask(url, AFTER, filter, cursor);
    assert.equal(error, undefined);
    replies.push(result.logs);
    cursor = /** @type {string} */ (result.cursor);
    if (!result.hasMore) return { replies, logs: replies.flat(), cursor };
  }
}

/** Counters on both chains, and a function that makes three logs on them. */
async function newTraffic() {
  const [near, far, alice, bob] = [await newCounter(1), await newCounter(2), await newUser(1), await newUser(2)];
  const accessList = [{ address: SYSTEM, storageKeys: [toHex(chainId(2), { size: 32 })] }];
  let nonce = 0;
  const tick = async () => {
    const raws = [
      await bob.sign(nonce, { to: far, data: calldata("add", 1n) }),
      await alice.sign(nonce++, { to: near, data: calldata("addBoth", BigInt(chainId(2)), far, 1n, 1n), accessList }),
    ];
    await Promise.all(raws.map((raw) => eventually(async () => (await ask(urlAt(0, "any"), "eth_sendRawTransactionSync", raw, null, { resend: true })).result)));
  };
  return { filter: { address: [near, far], fromBlock: toHex(await head()) }, tick };
}

test("a cursor from `latest` follows a reorg that goes below its start, and one from a number does not", { skip }, async () => {
  const { address, emit } = await newLogger();
  const [url, filter] = [urlAt(0, 1), { address }];
  await eventually(async () => {
    const block = toHex(parseInt((await emit(1))[0]));
    const logsThere = () => rpc(1, "eth_getLogs", { address, fromBlock: block, toBlock: block });
    await reached("latest", toHex(Number(block) + 1));
    const [[before], { logs, cursor }] = [await logsThere(), await drain(url, filter)];
    const numbered = await Promise.all([1, 1_000].map((more) => drain(url, { address, fromBlock: toHex(Number(block) + more) })));
    await reorgAll();
    await reached("latest", block);
    const after = await logsThere();
    // It may have been final already.
    if (after[0].blockHash === before.blockHash) return false;
    assert.deepEqual(apply(logs, (await drain(url, filter, cursor)).logs).map(standard), after);
    for (const begun of numbered) assert.deepEqual((await drain(url, filter, begun.cursor)).logs, []);
    return true;
  });
});

test("a cursor from `latest` gives no older block that a reorg left alone, though its gateway missed that reorg", { skip }, async () => {
  const { address, emit } = await newLogger();
  const [url, filter] = [urlAt(1, 1), { address }];
  await paused("verifier", async () => {
    await reached("latest", toHex(parseInt((await emit(1))[0]) + 1));
    const begun = await drain(url, filter);
    const [later] = await emit(1);
    await reached("latest", toHex(parseInt(later)));
    const { logs, cursor } = await drain(url, filter, begun.cursor);
    // A seal that is on its way can make one try fall short.
    const isRevoked = async () => (await rpc(1, "eth_getLogs", { address, fromBlock: "0x0" }))[1]?.blockHash !== logs[0].blockHash;
    while (!(await isRevoked())) await reorg((await head()) - parseInt(later) + 1);
    await restartGateway();
    await reached("latest", toHex(parseInt(later)));
    assert.deepEqual(apply(logs, (await drain(url, filter, cursor)).logs).map(place), [later]);
  });
});

test("an old cursor that does not say how it began is refused only if a reorg has gone below its start", { skip }, async () => {
  const { address, emit } = await newLogger();
  const url = urlAt(0, 1);
  await paused("verifier", async () => {
    const first = parseInt((await emit(1))[0]) + 1;
    await reached("latest", toHex(first));
    const [later] = await emit(1);
    await reached("latest", toHex(parseInt(later)));
    const old = asFromRelease040((await drain(url, { address, fromBlock: toHex(first) })).cursor, [1], address, 3);
    assert.deepEqual((await drain(url, { address }, old)).logs, []);

    await reorgAll();
    const { error } = await ask(url, AFTER, { address }, old);
    assert.deepEqual([error?.code, error?.data.fromBlock], [-32000, toHex(first)]);
    await reached("latest", toHex(parseInt(later)));
    assert.deepEqual((await drain(url, { address }, error?.data.cursor)).logs.map(place), [later]);
  });
});

test("a filter and the fast feed start at `fromBlock`, however old, and in the one order", { skip }, async (t) => {
  const [{ filter, tick }, socket] = [await newTraffic(), await openSocket(urlAt(2, "any").replace("http", "ws"))];
  t.after(socket.close);
  const live = await socket.subscribe("flotilla_executedLogs", { address: filter.address });
  // Past the 16 final slots that a gateway holds.
  while ((await head()) < Number(filter.fromBlock) + 26) await Promise.all([tick(), sleep(100)]);
  const fromBlock = toHex(Number(live[0].blockNumber) + 1);
  const [late, id] = [await socket.subscribe("flotilla_executedLogs", { ...filter, fromBlock }), await rpc(2, "eth_newFilter", { ...filter, fromBlock })];
  await tick();
  await reached("latest", toHex((await head()) + 2));

  const expected = live.filter((log) => Number(log.blockNumber) >= Number(fromBlock));
  assert.deepEqual(await rpc(2, "eth_getFilterChanges", id), expected.filter((log) => Number(log.chainId) === chainId(2)).map(standard));
  await eventually(() => late.length >= expected.length);
  assert.deepEqual(late, expected);
  assert.deepEqual((await drain(urlAt(2, "any"), { ...filter, fromBlock })).logs, expected);
});

test("with no `fromBlock`, the fast feed starts at the open block's first log", { skip }, async (t) => {
  const [{ address, emit, signed }, socket] = [await newLogger(), await openSocket(urlAt(1, 1).replace("http", "ws"))];
  t.after(socket.close);
  await eventually(async () => {
    await emit(1);
    const { logs, blockNumber } = await rpc(1, "eth_sendRawTransactionSync", await signed(2));
    const heard = await socket.subscribe("flotilla_executedLogs", { address });
    if ((await head()) >= Number(blockNumber)) return false;
    const [last] = await emit(1);
    await eventually(() => heard.map(place).includes(last));
    assert.deepEqual(heard.map(place), [...logs.map(place), last]);
    return true;
  });
});

test("polls do not repeat the earlier logs that `eth_getFilterLogs` gave", { skip }, async () => {
  const { address, emit } = await newLogger();
  const [earlier, id] = [await emit(2), await rpc(1, "eth_newFilter", { address, fromBlock: "0x0" })];
  assert.deepEqual((await rpc(1, "eth_getFilterLogs", id)).map(place), earlier);
  const later = await emit(1);
  assert.deepEqual((await rpc(1, "eth_getFilterChanges", id)).map(place), later);
});

test("`eth_getFilterLogs` starts where a filter from `finalized` did, however far that has moved on", { skip }, async () => {
  const { address, emit } = await newLogger();
  const [earlier, id] = [await emit(2), await rpc(1, "eth_newFilter", { address, fromBlock: "finalized" })];
  await reached("finalized", toHex((await head()) + 2));
  const given = [...(await rpc(1, "eth_getFilterLogs", id)), ...(await rpc(1, "eth_getFilterChanges", id))];
  assert.deepEqual(given.map(place), earlier);
});

test("a poll ends between blocks, unless one overfills it", { skip }, async () => {
  const { address, emit } = await newLogger();
  const filter = { address, fromBlock: toHex(await head()) };
  const [id, blocks] = [await rpc(1, "eth_newFilter", filter), [await emit(8_000), await emit(16_000), await emit(30_000)]];
  const { replies, logs } = await drain(urlAt(0, 1), filter);
  assert.deepEqual([replies[0].length, replies[1].length], [8_000, 16_000]);
  assert.deepEqual(logs.map(place), blocks.flat());
  const polled = (await rpc(1, "eth_getFilterChanges", id)).map(place);
  assert.deepEqual(polled, blocks.slice(0, 2).flat());
});

test("stock viem hears each log once, through a restart and through a poll that it gave up", { skip }, async (t) => {
  const [{ address, emit }, heard] = [await newLogger(), /** @type {string[]} */ ([])];
  const client = connect(1, FAUCET, http(urlAt(1, 1), { timeout: 2_000 }));
  const onLogs = (/** @type {any[]} */ logs) => heard.push(...logs.map(place));
  t.after(client.watchEvent({ address: address ?? undefined, fromBlock: BigInt(await head()), onLogs }));
  const emitted = await emit(1);
  const emitMore = async () => void emitted.push(...(await emit(2)));
  for (const fault of [() => restartGateway(emitMore), () => paused("gateway-1", () => emitMore().then(() => sleep(3_000))), emitMore]) {
    await eventually(() => heard.at(-1) === emitted.at(-1));
    assert.deepEqual(heard, emitted);
    await fault();
    await sleep(2_000);
    await emitMore();
  }
});

test("a cursor gives removals on a gateway that has restarted since, or says what to discard", { skip }, async () => {
  const [few, many, fromBlock] = [await newLogger(), await newLogger(), toHex(await head())];
  const filters = [few, many].map(({ address }) => ({ address, fromBlock }));
  for (const { emit } of [few, many]) await emit(1);
  await reached("finalized", toHex(await head()));
  const [small, large] = await paused("verifier", async () => {
    await few.emit(2, 3);
    await many.emit(30_000);
    const settled = (await ask(urlAt(0, 1), AFTER, filters[1])).result;
    const partial = (await ask(urlAt(0, 1), AFTER, filters[1], settled.cursor)).result;
    const given = [await drain(urlAt(0, 1), filters[0]), { ...partial, logs: [...settled.logs, ...partial.logs] }];
    // A slot that is sealed while the command starts leaves the oldest one alone.
    const { blockNumber, blockHash } = given[0].logs[1];
    await eventually(() => reorgAll().then(async () => (await rpc(1, "eth_getBlockByNumber", blockNumber, false))?.hash !== blockHash));
    return given;
  });
  assert.ok(large.logs.length > 1 && large.logs.length < 30_000, "it is within a block");
  await reached("finalized", toHex(Number(large.logs.at(-1).blockNumber) + 4));
  await restartGateway();

  const finals = await Promise.all(filters.map((filter) => rpc(1, "eth_getLogs", filter)));
  for (const gateway of [0, 1, 2]) {
    const { logs } = await drain(urlAt(gateway, 1), filters[0], small.cursor);
    assert.equal(logs.filter((log) => log.removed).length, 5);
    assert.deepEqual(apply([...small.logs], logs).map(standard), finals[0]);
  }
  assert.deepEqual(apply([...large.logs], (await drain(urlAt(0, 1), filters[1], large.cursor)).logs).map(standard), finals[1]);
  const { error } = await ask(urlAt(1, 1), AFTER, filters[1], large.cursor);
  assert.match(error?.message ?? "it went on", /discard all logs from block/);
  const kept = large.logs.filter((/** @type {any} */ log) => Number(log.blockNumber) < Number(error?.data.fromBlock));
  assert.deepEqual(apply(kept, (await drain(urlAt(1, 1), filters[1], error?.data.cursor)).logs).map(standard), finals[1]);
});

test("lost replies, restarts and reorgs leave a cursor's client with exactly the final logs", { skip }, async (t) => {
  const { filter, tick } = await newTraffic();
  await reached("finalized", toHex((await head()) + 1));
  const kinds = /** @type {const} */ ([["any", "latest", 50], ["any", "latest", 4_000], [2, "latest", 50], [2, "latest", 4_000], [2, "finalized", 200]]);
  let [isOn, removals] = [true, 0];
  const clients = Promise.all(kinds.map(async ([chain, toBlock, pause]) => {
    let [held, cursor] = [/** @type {any[]} */ ([]), undefined];
    while (isOn) {
      const gateway = pause > 1_000 ? 1 : Math.floor(3 * Math.random());
      const { result, error } = await ask(urlAt(gateway, chain), AFTER, { ...filter, toBlock }, cursor).catch(() => ({ result: undefined, error: undefined }));
      assert.equal(error?.code ?? -32002, -32002, error?.message);
      if (result && Math.random() < 0.7) {
        const removed = result.logs.filter((/** @type {any} */ log) => log.removed).length;
        assert.ok(toBlock === "latest" || !removed);
        [held, cursor, removals] = [apply(held, result.logs), result.cursor, removals + removed];
      }
      await sleep(pause * Math.random());
    }
    return { chain, toBlock, held, cursor };
  }));
  const traffic = (async () => {
    while (isOn) await Promise.all([tick(), sleep(100)]);
  })();
  try {
    for (let round = 0; round < 10; round++) {
      await sleep(500 + 2_500 * Math.random());
      await (round % 3 ? reorg(1).catch(reorgAll) : reorgAll());
      if (round % 4) await restartGateway();
    }
  } finally {
    isOn = false;
  }
  await traffic;
  await reached("finalized", toHex((await head()) + 6));
  const finals = await Promise.all([1, 2].map((chain) => rpc(chain, "eth_getLogs", { ...filter, toBlock: "finalized" })));
  t.diagnostic(`${finals.flat().length} final logs, and ${removals} removals`);
  assert.ok(removals > 0);
  for (const { chain, toBlock, held, cursor } of await clients) {
    apply(held, (await drain(urlAt(1, chain), { ...filter, toBlock }, cursor)).logs);
    const byChain = [1, 2].map((nth) => held.filter((log) => Number(log.chainId) === chainId(nth)).map(standard));
    assert.deepEqual(byChain, [chain === "any" ? finals[0] : [], finals[1]]);
  }
});

test("a cursor that is damaged, or is for another filter, chain or network, is refused", { skip }, async () => {
  const filter = { address: FAUCET.address };
  const { cursor } = await drain(urlAt(0, 1), filter);
  const damaged = `${cursor.slice(0, 40)}${cursor[40] === "0" ? 1 : 0}${cursor.slice(41)}`;
  const wrong = /** @type {[number | "any", object, unknown][]} */ ([
    ...[damaged, cursor.slice(0, -2), "0x", "soon", 7].map((it) => [1, filter, it]),
    ...[2, "any"].map((chain) => [chain, filter, cursor]),
    [1, {}, cursor],
    ...[{ blockHash: toHex(1, { size: 32 }) }, { fromBlock: "0x2", toBlock: "0x1" }, { toBlock: "pending" }].map((it) => [1, it, null]),
  ]);
  for (const [chain, ...params] of wrong) assert.equal((await ask(urlAt(0, chain), AFTER, ...params)).error?.code, -32602, JSON.stringify(params));
  assert.match((await ask(`${otherNetwork}/chain/1`, AFTER, filter, cursor)).error?.message ?? "it went on", /another network/);
});
