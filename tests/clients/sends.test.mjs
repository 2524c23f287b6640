// Every answer to a send is true. Gateways 0 and 1 are full, and gateway 2 only sends.
// @ts-check

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { JsonRpcProvider } from "ethers";
import { http, keccak256, parseEther, toHex } from "viem";
import WebSocket from "ws";
import { known } from "./known.mjs";
import { openSocket } from "./socket.mjs";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "2", "--gateways", "3", "--slot-ms", "700");
const { ask, chainId, connect, eventually, newUser, reached, rpc } = await import("./support.mjs");
const { paused, reorg, skip, urlAt } = await import("./tools/operator.mjs");

/** @param {number} gateway @param {import("viem").Hex} raw */
const status = async (gateway, raw) => (await ask(urlAt(gateway, 1), "flotilla_getTransactionStatus", keccak256(raw))).result;
/** @param {number} gateway @param {import("viem").Hex} raw */
const sendSync = (gateway, raw, ms = 30_000) => ask(urlAt(gateway, 1), "eth_sendRawTransactionSync", raw, ms, { resend: true });

/** @param {number} gateway @param {string} address */
const nextNonce = (gateway, address) => ask(urlAt(gateway, 1), "eth_getTransactionCount", address, "pending");
/** @param {number} gateway @param {import("viem").Hex} raw */
const receiptOf = (gateway, raw) => eventually(async () => (await sendSync(gateway, raw)).result);
/** A new user, once the builders serve again. */
const nextUser = () => eventually(() => newUser(1).catch(() => undefined));
/** Reorgs a sealed block away while the builders are paused. A seal that is on its way can make one try fall short. @param {string} block */
async function abandon(block) {
  for (let depth; (depth = Number(await rpc(1, "eth_blockNumber")) - Number(block) + 1) > 0; ) await reorg(depth);
}

test("an early send that proves unaffordable gets that error and no hash, and leaves its nonce free", { skip }, async () => {
  for (const gateway of [0, 2]) {
    const { address, sign } = await newUser(1);
    const unaffordable = await sign(1, { value: parseEther("2") });
    const reply = ask(urlAt(gateway, 1), "eth_sendRawTransaction", unaffordable);
    await eventually(async () => (await status(gateway, unaffordable)).state === "pending");
    await receiptOf(1, await sign(0));
    assert.match((await reply).error?.message ?? "a hash", /^insufficient funds/);
    assert.equal((await nextNonce(gateway, address)).result, "0x1");
  }
});

test("a transaction that is already known can be looked up at once", { skip }, async () => {
  for (const gateway of [0, 2]) {
    const { address, sign } = await newUser(1);
    for (let nonce = 0; nonce < 20; nonce++) {
      const raw = await sign(nonce);
      const calls = [...Array(2).fill(["eth_sendRawTransaction", raw]), ["eth_getRawTransactionByHash", keccak256(raw)]];
      const body = JSON.stringify(calls.map(([method, param], id) => ({ jsonrpc: "2.0", id, method, params: [param] })));
      const [, copy, found] = await (await fetch(urlAt(gateway, 1), { method: "POST", body })).json();
      assert.deepEqual([copy.error?.message, found.result], ["already known", raw]);
      assert.equal((await ask(urlAt(gateway, 1), "eth_getTransactionByHash", keccak256(raw))).result?.from, address.toLowerCase());
      await receiptOf(gateway, raw);
    }
  }
});

test("of many copies of a sync send one succeeds, at once or later and on any gateway, but every resend does", { skip }, async () => {
  const { sign } = await newUser(1);
  for (let nonce = 0; nonce < 9; nonce++) {
    const raw = await sign(nonce);
    const copy = (/** @type {number} */ gateway) => ask(urlAt(gateway % 3, 1), "eth_sendRawTransactionSync", raw);
    const copies = () => Promise.all([0, 0, 1, 1, 2, 2].map((nth) => copy(nth + nonce)));
    const replies = [...(await copies()), ...(await copies())];
    const denied = replies.filter(({ error }) => error?.code === -32010 && error.message.startsWith("already executed") && error.data === keccak256(raw));
    const receipts = replies.flatMap(({ result }) => result ?? []);
    assert.deepEqual([receipts.length, denied.length], [1, 11], JSON.stringify(replies));
    for (const gateway of [0, 1, 2]) assert.deepEqual((await sendSync(gateway, raw)).result, receipts[0]);
  }
});

test("of hundreds of equal calls viem reports one, and does not take the rest for a low nonce", { skip }, async () => {
  for (const gateway of [0, 2]) {
    const { account, address, sign } = await newUser(1);
    const wallet = connect(1, account, http(urlAt(gateway, 1), { batch: true, timeout: 60_000 }));
    const fields = { to: address, nonce: 1, gas: 200_000n, maxFeePerGas: 10n ** 9n, maxPriorityFeePerGas: 0n };
    const raw = await account.signTransaction({ ...fields, chainId: chainId(1) });
    const pay = () => wallet.sendTransactionSync(fields).then(() => "paid", (error) => `${error.walk().code} ${error.cause.name}`);
    const outcomes = Promise.all(Array.from({ length: 200 }, pay));
    await eventually(async () => (await status(gateway, raw)).state === "pending");
    await receiptOf(gateway, await sign(0));
    assert.deepEqual((await outcomes).toSorted(), [...Array(199).fill("-32010 RpcRequestError"), "paid"]);
  }
});

test("a copy shares the refusal of the one that it joins, but not an earlier expiry", { skip }, async () => {
  for (const gateway of [0, 2]) {
    const { sign } = await newUser(1);
    /** @param {[string, ...unknown[]][]} calls */
    const together = async (...calls) => {
      const body = JSON.stringify(calls.map(([method, ...params], id) => ({ jsonrpc: "2.0", id, method, params })));
      /** @type {any[]} */
      const replies = await (await fetch(urlAt(gateway, 1), { method: "POST", body })).json();
      return replies.map(({ result, error }) => result?.status ?? error.data?.reason ?? error.code);
    };
    const [SYNC, PLAIN, raw, early] = ["eth_sendRawTransactionSync", "eth_sendRawTransaction", await sign(0), await sign(2)];
    const expired = { resend: true, expiresAtMs: 1 };
    assert.deepEqual(await together([SYNC, raw, null, expired], [SYNC, raw, null, expired]), ["expired", "expired"]);
    // The first may learn of another's run before it is refused.
    const [first, ...later] = await together([SYNC, raw, null, { expiresAtMs: 1 }], [SYNC, raw], [SYNC, raw]);
    assert.deepEqual([["expired", -32010].includes(first), later.toSorted()], [true, [-32010, "0x1"]], `${first}`);
    assert.deepEqual(await together([PLAIN, early], [PLAIN, early], [SYNC, early], [SYNC, early, null, { resend: true }]), [6, 6, 6, 6]);
  }
});

test("the next copy of a sync send succeeds in place of one that timed out", { skip }, async () => {
  for (const [gateway, hasExecuted] of /** @type {const} */ ([[0, false], [0, true], [2, false], [2, true]])) {
    const { sign } = await newUser(1);
    const [first, early] = [await sign(0), await sign(1)];
    const copy = (ms = 30_000) => ask(urlAt(gateway, 1), "eth_sendRawTransactionSync", early, ms);
    assert.equal((await copy(50)).error?.code, 4);
    const joined = hasExecuted ? undefined : copy();
    await receiptOf(1, first);
    await eventually(async () => (await status(gateway, early)).slot);
    await receiptOf(gateway, await sign(2));
    assert.equal((await (joined ?? copy())).result?.status, "0x1");
    assert.equal((await copy()).error?.code, -32010);
  }
});

test("sends that a socket reads together each get their own answer, and one that it drops leaves its success to the next copy", { skip }, async () => {
  for (const gateway of [0, 2]) {
    const [{ sign }, socket] = [await newUser(1), await openSocket(urlAt(gateway, 1).replace("http", "ws"))];
    const send = (/** @type {unknown[]} */ ...params) => socket.ask("eth_sendRawTransactionSync", ...params);
    const [first, second, third, early] = await Promise.all([0, 1, 2, 3].map((nonce) => sign(nonce)));
    const replies = await Promise.all([send(first), send("0x02"), send(first), send(second), send(second, null, { resend: true })]);
    const answers = [...replies, await send(first)].map(({ result, error }) => result?.transactionHash ?? error?.code);
    assert.deepEqual(answers, [keccak256(first), -32602, -32010, keccak256(second), keccak256(second), -32010]);

    send(early).catch(() => {});
    await eventually(async () => (await status(gateway, early))?.state === "pending");
    socket.close();
    await sleep(500);
    await receiptOf(gateway, third);
    assert.equal((await ask(urlAt(gateway, 1), "eth_sendRawTransactionSync", early)).result?.status, "0x1");
  }
});

test("with no builder, a dropped transaction is not already known, and an old resend is not refused", { skip }, async () => {
  const [alice, bob, prober] = [await newUser(1), await newUser(1), await newUser(1)];
  const old = await bob.sign(0);
  const { result: receipt } = await sendSync(0, old);
  assert.deepEqual((await sendSync(1, old)).result, receipt);
  await reached("finalized", receipt.blockNumber);

  const value = parseEther("0.6");
  const [first, dropped] = [await alice.sign(0), await alice.sign(1, { value })];
  for (const raw of [first, dropped]) await sendSync(0, raw);
  await reorg(4, first, await alice.sign(1));
  await eventually(async () => (await status(0, dropped)).state === "dropped");
  // Past the 16 final slots that a gateway holds.
  await reached("finalized", BigInt(receipt.blockNumber) + 18n);

  await paused("builder", async () => {
    let nonce = 0;
    for (const gateway of [0, 1]) await eventually(async () => (await sendSync(gateway, await prober.sign(nonce++), 100)).error?.code === 5);
    assert.equal((await ask(urlAt(0, 1), "eth_sendRawTransaction", dropped)).error?.code, 4);
    assert.equal((await sendSync(1, old)).error?.code, 4);
  });
  assert.equal((await rpc(1, "flotilla_getTransactionStatus", keccak256(dropped))).state, "dropped");
});

test("viem does not take a revoked payment's new receipt for that of an equal one", { skip }, async () => {
  const [{ account, address }, prober] = [await nextUser(), await nextUser()];
  const wallet = connect(1, account, http(urlAt(1, 1), { timeout: 60_000 }));
  const fields = { to: address, nonce: 0, gas: 200_000n, maxFeePerGas: 10n ** 9n, maxPriorityFeePerGas: 0n };
  const pay = () => wallet.sendTransactionSync({ ...fields, timeout: 30_000 });
  const { blockNumber } = await pay();
  await reached("latest", blockNumber);
  const [second] = await paused("builder", async () => {
    await abandon(`${blockNumber}`);
    let nonce = 0;
    await eventually(async () => (await sendSync(1, await prober.sign(nonce++), 100)).error?.code === 5);
    const outcome = pay().then(() => "paid", (error) => error.walk().code);
    await sleep(500);
    return [outcome];
  });
  assert.equal(await second, -32011);
});

/** A payment that succeeded and was dropped, by a competitor that a second reorg replaced. Nothing if a seal spoiled that. */
async function droppedWithFreeNonce() {
  const [payer, other] = [await nextUser(), await nextUser()];
  await reached("finalized", BigInt(await rpc(1, "eth_blockNumber")) + 1n);
  const authorizationList = [await payer.account.signAuthorization({ chainId: chainId(1), address: other.address, nonce: 0 })];
  const [raw, competitors] = [await payer.sign(0), [await other.sign(0, { authorizationList }), await other.sign(0)]];
  return paused("verifier", async () => {
    // No slot from these on becomes final meanwhile.
    await reached("latest", BigInt(await rpc(1, "eth_blockNumber")) + 2n);
    const { blockNumber } = await receiptOf(0, raw);
    for (const competitor of competitors) {
      await reorg(Number(await rpc(1, "eth_blockNumber")) - Number(blockNumber) + 2, competitor);
      await eventually(async () => !(await rpc(1, "flotilla_getStatus")).redoing);
      if ((await status(0, competitor)).state !== "executed") return undefined;
      if (competitor === competitors[0] && (await status(0, raw)).state !== "dropped") return undefined;
    }
    return raw;
  });
}

test("a payment that was dropped succeeds no second time through another gateway", { skip }, async () => {
  for (const gateway of [1, 2]) {
    const raw = await eventually(droppedWithFreeNonce);
    assert.equal((await ask(urlAt(gateway, 1), "eth_sendRawTransactionSync", raw)).error?.code, -32010);
    assert.equal((await sendSync(gateway, raw)).result?.status, "0x1");
  }
});

known("N1425", "a second redo runs a dropped payment whose nonce it frees", async () => {
  assert.equal((await status(0, await eventually(droppedWithFreeNonce))).state, "executed", "N1425: it stays dropped");
});

/** @param {number} key */
const keyed = (key) => ({ accessList: [{ address: toHex(0xf10a, { size: 20 }), storageKeys: [toHex(key, { size: 32 })] }] });

/** What stock viem makes of a send that waits behind a gap, while another key uses its nonce. @param {number} gateway @param {number} key */
async function watchBesideAnotherKey(gateway, key) {
  const { account, sign } = await nextUser();
  const [early, stop] = [await sign(1, keyed(key)), new AbortController()];
  await receiptOf(gateway, await sign(0, keyed(9)));
  // It is sent again whenever its gap's time is up.
  const kept = (async () => {
    while (!stop.signal.aborted) await sendSync(gateway, early, 200);
  })();
  await eventually(async () => (await status(gateway, early)).state === "pending");
  const client = connect(1, account, http(urlAt(gateway, 1)));
  const watched = client.waitForTransactionReceipt({ hash: keccak256(early), pollingInterval: 50, retryDelay: () => 10, signal: stop.signal });
  const outcome = watched.then(() => "a receipt", ({ name }) => name);
  await sleep(200);
  const { blockNumber } = await receiptOf(gateway, await sign(1, keyed(9)));
  await reached("latest", BigInt(blockNumber) + 3n);
  stop.abort();
  await kept;
  return outcome;
}

test("viem does not give a waiting send the receipt of another key's nonce", { skip }, async () => {
  for (const [gateway, key] of [[0, 1], [2, 1], [0, 0]]) assert.equal(await watchBesideAnotherKey(gateway, key), "AbortError");
});

test("only the lookup of a keyed transaction fails while it awaits its redo", { skip }, async () => {
  const { sign } = await nextUser();
  const raws = [await sign(0), await sign(0, keyed(1))];
  const [{ blockNumber }, last] = [await receiptOf(0, raws[0]), await receiptOf(0, raws[1])];
  await reached("latest", last.blockNumber);
  const replies = await paused("builder", async () => {
    await abandon(blockNumber);
    return Promise.all(raws.map((raw) => ask(urlAt(2, 1), "eth_getTransactionByHash", keccak256(raw))));
  });
  assert.deepEqual(replies.map(({ result, error }) => error?.code ?? result), [null, -32002]);
});

test("ethers does not take another key's nonce for the replacement of a payment that awaits its redo", { skip }, async () => {
  for (const gateway of [0, 2]) {
    const [{ sign }, provider] = [await nextUser(), new JsonRpcProvider(urlAt(gateway, 1), undefined, { cacheTimeout: -1, pollingInterval: 100 })];
    // ethers reads the account's own nonce first, which would wait for the redo if it were as low as the key's.
    await receiptOf(gateway, await sign(0));
    const other = await receiptOf(gateway, await sign(0, keyed(1)));
    await reached("latest", other.blockNumber);
    const raw = await sign(0, keyed(2));
    const { blockNumber } = await receiptOf(gateway, raw);
    const sent = (await provider.getTransaction(keccak256(raw)))?.replaceableTransaction(Number(other.blockNumber)) ?? assert.fail();
    await reached("latest", blockNumber);
    const [outcome] = await paused("builder", async () => {
      await abandon(blockNumber);
      const outcome = sent.wait().then((receipt) => receipt?.hash, ({ code }) => code);
      // Longer than a receipt waits for the redo.
      await sleep(2_500);
      return [outcome];
    });
    assert.equal(await outcome.finally(() => provider.destroy()), sent.hash);
  }
});

test("a pending nonce counts a waiting send's authorization only if its sender signed it", { skip }, async () => {
  const [own, sponsor, other] = [await nextUser(), await nextUser(), await nextUser()];
  for (const [sender, authority, next] of /** @type {const} */ ([[own, own, "0x2"], [sponsor, other, "0x1"]])) {
    const authorization = await authority.account.signAuthorization({ chainId: chainId(1), address: other.address, nonce: 1 });
    const raw = await sender.sign(0, { authorizationList: [authorization] });
    const nonce = () => rpc(1, "eth_getTransactionCount", sender.address, "pending");
    const waiting = await paused("builder", () => sendSync(0, raw, 100).then(nonce));
    await eventually(async () => (await sendSync(0, raw)).result);
    assert.deepEqual([waiting, await nonce()], [next, next]);
  }
});

test("a pending nonce counts all of a waiting send's authorizations, however many", { skip }, async () => {
  const { account, address, sign } = await newUser(1);
  const authorize = (/** @type {unknown} */ _, /** @type {number} */ nth) => account.signAuthorization({ chainId: chainId(1), address, nonce: nth + 1 });
  const raw = await sign(0, { gas: 8_000_000n, authorizationList: await Promise.all(Array.from({ length: 300 }, authorize)) });
  const nonce = () => rpc(1, "eth_getTransactionCount", address, "pending").then(Number);
  const waiting = await paused("builder", () => sendSync(0, raw, 100).then(nonce));
  await eventually(async () => (await sendSync(0, raw)).result);
  assert.deepEqual([waiting, await nonce()], [301, 301]);
});

test("a pending nonce waits for a sponsor's send that carries its authorization, unless that cannot run yet", { skip }, async () => {
  /** Says whether the gateway held the send throughout. @param {number} gateway */
  const check = async (gateway) => {
    const [{ account, address }, sponsor] = [await nextUser(), await nextUser()];
    const authorizationList = [await account.signAuthorization({ chainId: chainId(1), address: sponsor.address, nonce: 0 })];
    const [due, early] = [await sponsor.sign(0, { authorizationList }), await sponsor.sign(5, { authorizationList })];
    await eventually(async () => (await sendSync(gateway, early, 100)).error?.code === 4);
    assert.equal(await eventually(async () => (await nextNonce(gateway, address)).result), "0x0");
    if ((await status(gateway, early))?.state !== "pending") return false;

    const [{ error }, held] = await paused("builder", async () => {
      await sendSync(gateway, due, 100);
      return [await nextNonce(gateway, address), await status(gateway, due)];
    });
    await receiptOf(gateway, due);
    assert.equal((await nextNonce(gateway, address)).result, "0x1");
    if (held?.state !== "pending") return false;
    assert.match(error?.message ?? "it answered", new RegExp(`${keccak256(due)} may use it`));
    return true;
  };
  for (const gateway of [0, 2]) await eventually(() => check(gateway));
});

test("it also waits if the sponsor has an earlier send in flight", { skip }, async () => {
  /** Says whether the gateway held the sends throughout. @param {number} gateway */
  const check = async (gateway) => {
    const [{ account, address }, sponsor] = [await nextUser(), await nextUser()];
    const authorizationList = [await account.signAuthorization({ chainId: chainId(1), address: sponsor.address, nonce: 0 })];
    const [first, carrier] = [await sponsor.sign(0), await sponsor.sign(1, { authorizationList })];
    const [{ error }, ...held] = await paused("builder", async () => {
      for (const raw of [first, carrier]) await sendSync(gateway, raw, 100);
      return [await nextNonce(gateway, address), await status(gateway, first), await status(gateway, carrier)];
    });
    for (const raw of [first, carrier]) await receiptOf(gateway, raw);
    assert.equal((await nextNonce(gateway, address)).result, "0x1");
    if (held.some((it) => it?.state !== "pending")) return false;
    assert.match(error?.message ?? "it answered", new RegExp(`${keccak256(carrier)} may use it`));
    return true;
  };
  for (const gateway of [0, 2]) await eventually(() => check(gateway));
});

test("a revoked receipt is waited for, though its gateway hears of the reorg after the request", { skip }, async () => {
  const { blockNumber, transactionHash } = (await sendSync(0, await (await nextUser()).sign(0))).result;
  await reached("latest", blockNumber);
  const socket = new WebSocket(urlAt(0, 1).replace("http", "ws"));
  await once(socket, "open");
  const waited = await paused("builder", async () => {
    const [depth, answer] = [Number(await rpc(1, "eth_blockNumber")) - Number(blockNumber) + 1, once(socket, "message")];
    const asked = await paused("gateway-0", async () => {
      await reorg(depth);
      const request = JSON.stringify({ jsonrpc: "2.0", id: 0, method: "eth_getTransactionReceipt", params: [transactionHash] });
      await new Promise((sent) => socket.send(request, sent));
      return performance.now();
    });
    assert.equal(JSON.parse((await answer)[0]).result, null);
    return performance.now() - asked;
  }).finally(() => socket.terminate());
  assert.ok(waited >= 2_000, `${waited} ms`);
});

test("pending nonces that wait for a redo take no turns from other reads", { skip }, async () => {
  const { address, sign } = await nextUser();
  const { blockNumber } = (await sendSync(0, await sign(0))).result;
  await reached("latest", blockNumber);
  const nonces = Array.from({ length: 1_100 }, () => ["eth_getTransactionCount", [address, "pending"]]);
  const socket = new WebSocket(urlAt(0, 1).replace("http", "ws"));
  await once(socket, "open");
  const first = await paused("builder", async () => {
    await abandon(blockNumber);
    for (const [method, params] of [...nonces, ["eth_getBlockByNumber", ["finalized", false]]]) {
      socket.send(JSON.stringify({ jsonrpc: "2.0", id: method, method, params }));
    }
    return JSON.parse((await once(socket, "message"))[0]);
  }).finally(() => socket.terminate());
  assert.equal(first.id, "eth_getBlockByNumber");
});

test("a call or an estimate waits for a redo only if it reads what that may write", { skip }, async () => {
  const [{ sign }, stranger] = [await nextUser(), { from: `0x${"77".repeat(20)}`, to: `0x${"78".repeat(20)}` }];
  // It deploys code that stores a word and returns it.
  const { blockNumber, contractAddress: to } = (await sendSync(0, await sign(0, { to: undefined, gas: 100_000n, data: "0x6a6001805f555f5260205ff35f52600b6015f3" }))).result;
  const requests = { eth_call: { to }, eth_estimateGas: { to }, eth_createAccessList: { to }, eth_simulateV1: { blockStateCalls: [{ calls: [{ to }] }] } };
  const askAll = () => Promise.all(Object.entries(requests).map(([method, call]) => rpc(1, method, call).then((it) => it[0]?.calls ?? it)));
  const before = await askAll();
  await reached("latest", blockNumber);
  const [during] = await paused("builder", async () => {
    await abandon(blockNumber);
    return [askAll(), assert.equal(Number(await rpc(1, "eth_estimateGas", stranger)), 21_000)];
  });
  assert.deepEqual(await during, before);
});
