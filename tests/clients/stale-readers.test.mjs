// Followers and history servers that have fallen behind.
// @ts-check

import assert from "node:assert/strict";
import { once } from "node:events";
import { cp, readdir, rm } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { pad, toHex } from "viem";
import WebSocket from "ws";
import { known } from "./known.mjs";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "2", "--slot-ms", "500");
const { FAUCET, GATEWAY, ask, connect, eventually, reached } = await import("./support.mjs");
const { follow, scratch, start } = await import("./tools/follower.mjs");
const { paused, skip, urlAt } = await import("./tools/operator.mjs");
const { open, skip: noBrowser } = await import("./tools/status-page.mjs");

/** Gives its block, once that is final. @param {import("viem").Hex} to */
async function pay(to) {
  const { blockNumber } = await connect(1, FAUCET).sendTransactionSync({ to, value: 1n });
  await reached("finalized", blockNumber);
  return blockNumber;
}

/** Waits until that server is current, and has the block. @param {string} url @param {bigint} block */
const serves = (url, block) => eventually(async () => (await ask(url, "eth_blockNumber")).result >= block);

/**
 * Runs `body` while a follower has lost its gateway, knows that it is behind, and lacks a final payment to `to`.
 * @template T @param {import("node:test").TestContext} t @param {import("viem").Hex} to
 * @param {(url: string) => Promise<T>} body @param {(url: string) => Promise<void>} [before] runs while it is still current
 */
async function whileBehind(t, to, body, before) {
  const url = `${(await follow(t, to, new URL(urlAt(1, 1)).origin)).base}/chain/1`;
  await serves(url, 1n);
  await before?.(url);
  return paused("gateway-1", async () => {
    await eventually(async () => /has not caught up/.test((await ask(url, "eth_blockNumber")).error?.message ?? ""));
    return { url, block: await pay(to), outcome: await body(url) };
  });
}

if (!skip) {
  test("a stale follower answers nothing about the present, closes its sockets, and loses no watcher's place", async (t) => {
    const to = pad("0x1470", { size: 20 });
    const subscribe = { jsonrpc: "2.0", id: 1, method: "eth_subscribe", params: ["flotilla_executedReceipts", { to }] };
    /** @param {string} url */
    const subscriber = async (url) => {
      const socket = new WebSocket(url.replace(/^http/, "ws"));
      t.after(() => socket.terminate());
      const closed = new Promise((resolve) => socket.on("close", resolve));
      await once(socket, "open");
      socket.send(JSON.stringify(subscribe));
      return { reply: JSON.parse(`${(await once(socket, "message"))[0]}`), closed };
    };
    const list = (/** @type {string} */ url) => ask(new URL("/any", url).href, "flotilla_getTransactionsByAddress", to);
    let [filter, cursor, closed] = ["", "", Promise.resolve()];
    /** @param {string} url */
    const watch = async (url) => {
      filter = await eventually(async () => (await ask(url, "eth_newPendingTransactionFilter")).result);
      ({ cursor } = await eventually(async () => (await ask(url, "flotilla_getPaymentsAfter", { to, fromBlock: "latest" })).result));
      ({ closed } = await eventually(() => subscriber(url).then((it) => it.reply.result && it)));
    };
    /** @param {string} url */
    const askAll = async (url) => {
      assert.equal(await Promise.race([closed, sleep(3_000)]), 1013);
      const replies = {
        payments: await ask(url, "flotilla_getPaymentsAfter", { to, fromBlock: "latest" }),
        list: await list(url),
        price: await ask(url, "eth_gasPrice"),
        coinbase: await ask(url, "eth_coinbase"),
        logs: await ask(url, "eth_getLogs", { fromBlock: "latest", toBlock: "finalized" }),
        newFilter: await ask(url, "eth_newBlockFilter"),
        poll: await ask(url, "eth_getFilterChanges", filter),
        subscription: (await subscriber(url)).reply,
      };
      for (const [name, reply] of Object.entries(replies)) assert.equal(reply.error?.code, -32002, `${name}: ${JSON.stringify(reply)}`);
      assert.ok((await ask(url, "eth_getBlockByNumber", "finalized", false)).result);
    };
    const { url, block } = await whileBehind(t, to, askAll, watch);
    await serves(url, block);
    const { transactions } = await eventually(async () => (await list(url)).result);
    const { payments } = await eventually(async () => (await ask(url, "flotilla_getPaymentsAfter", { to }, cursor)).result);
    const polled = await eventually(async () => (await ask(url, "eth_getFilterChanges", filter)).result);
    assert.deepEqual([transactions.length, payments.length, polled], [1, 1, [transactions[0].hash]]);
  });

  test("a history server whose archive and index have both stopped does not say that it has no more", async (t) => {
    const [dir, to] = [process.env.FLOTILLA_DIR ?? "", pad("0x1331", { size: 20 })];
    const [copy, store] = [join(scratch, "copy"), `file://${join(scratch, "public")}`];
    const block = await pay(to);
    await start(t, "publish", "--dir", dir, "--to", store, "--from", `${block - 2n}`);
    const indexer = await start(t, "index", "--exports", store, "--to", store);
    const history = async (/** @type {string} */ archive) => `${(await start(t, "history", "--archive", `file://${archive}`, "--index", store, "--port", "0")).base}/chain/1`;
    await serves(await history(join(dir, "archive")), block + 30n);
    await indexer.kill();

    // Both are left as if their writes had stopped just before the payment. A file that is being written may go during the copy.
    const isLater = (/** @type {string} */ path) => Number(/\/(\d{12})(\.record)?$/.exec(path)?.[1]) >= block;
    await eventually(() => cp(join(dir, "archive"), copy, { recursive: true, filter: (path) => !isLater(path) }).then(() => true, () => false));
    const entries = join(scratch, "public/index/v1/slots");
    for (const path of await readdir(entries, { recursive: true })) if (isLater(path)) await rm(join(entries, path));
    const url = await history(copy);
    await eventually(async () => (await ask(url, "flotilla_getSlot", toHex(block - 1n))).result);

    // It takes a moment to find that there is no next block.
    for (let tries = 0; tries < 300; tries++, await sleep(100)) {
      const { result } = await ask(url, "flotilla_getPaymentsAfter", { to, fromBlock: toHex(block - 1n) });
      assert.deepEqual(result?.payments ?? [], []);
      assert.notEqual(result?.hasMore, false, "it lacks a payment that is 30 blocks old, and says that it has no more");
    }
  });

  if (!noBrowser) {
    test("a follower's status page does not call a network with a dead node healthy", async (t) => {
      const { base } = await follow(t, "page", GATEWAY);
      await paused("verifier-1", async () => {
        await eventually(async () => (await ask(urlAt(0, "any"), "flotilla_getSilentNodes")).result?.includes("verifier-1"));
        const { health } = await open(t, base);
        await health(/^Following\. Only a gateway can tell whether nodes are down\.$/, 120_000);
      });
    });
  }

  // It comes last, since sends are refused for a while after the stall.
  known("N1883", "a history server that has every final block serves `latest` while finality stalls", async (t) => {
    const [dir, store] = [process.env.FLOTILLA_DIR ?? "", `file://${join(scratch, "stalled")}`];
    const { result: final } = await eventually(() => ask(urlAt(0, "any"), "flotilla_getSlot", "finalized"));
    await start(t, "publish", "--dir", dir, "--to", store, "--from", `${Number(final.slot)}`);
    await start(t, "index", "--exports", store, "--to", store);
    const { base } = await start(t, "history", "--archive", `file://${dir}/archive`, "--index", store, "--port", "0");
    const newest = () => ask(`${base}/chain/1`, "eth_blockNumber");
    await eventually(async () => (await newest()).result);
    const error = await paused("verifier", () => eventually(async () => (await newest()).error));
    assert.doesNotMatch(error.message, /not caught up/, "N1883: it says that it is behind");
  });
}
