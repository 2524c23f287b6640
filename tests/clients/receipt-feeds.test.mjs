// The reorg needs the operator's command: FLOTILLA_BINARY and FLOTILLA_DIR.
// @ts-check

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { keccak256, toHex } from "viem";
import { openSocket } from "./socket.mjs";
import { GATEWAY, SYSTEM, calldata, chainId, eventually, newCounter, newUser, reached, rpc, socketUrl } from "./support.mjs";

const { FLOTILLA_BINARY: binary = "", FLOTILLA_DIR: dir = "" } = process.env;
const skip = !(binary && dir) && "no operator's directory was given";
const ANY = `${GATEWAY.replace(/^http/, "ws")}/any`;
const [SEALED, EXECUTED] = ["transactionReceipts", "flotilla_executedReceipts"];

/** @param {import("node:test").TestContext} t @param {string} url @param {unknown[]} params */
async function subscribe(t, url, ...params) {
  const socket = await openSocket(url);
  t.after(socket.close);
  return socket.subscribe(...params);
}

/** @param {string} raw */
const send = (raw) => rpc(1, "eth_sendRawTransactionSync", raw);

/** A receipt as the live feed gives it. @param {any} receipt */
const live = (receipt, chain = 1, removed = false) => ({
  ...receipt,
  logs: receipt.logs.map((/** @type {object} */ log) => ({ ...log, removed })),
  chainId: toHex(chainId(chain)),
  removed,
});

test("both feeds give what the sends and the blocks do, failures included", async (t) => {
  const [near, far, alice, bob] = [await newCounter(1), await newCounter(2), await newUser(1), await newUser(1)];
  const accessList = [{ address: SYSTEM, storageKeys: [toHex(chainId(2), { size: 32 })] }];
  const earlier = await send(await alice.sign(0, { to: near, data: calldata("add", 1n) }));
  const signed = [
    await alice.sign(1, { to: near, data: calldata("addBoth", BigInt(chainId(2)), far, 1n, 1n), accessList }),
    await bob.sign(0, { to: near, data: calldata("add", 1n) }),
    await alice.sign(2, { to: near, data: "0xffffffff" }),
  ];
  const [byAlice, toNear, toFar, blocks, chosen] = [
    await subscribe(t, ANY, EXECUTED, { from: earlier.from }),
    await subscribe(t, socketUrl(1), EXECUTED, { to: [near] }),
    await subscribe(t, socketUrl(2), EXECUTED, { from: [earlier.from], to: far }),
    await subscribe(t, socketUrl(1), SEALED),
    await subscribe(t, socketUrl(1), SEALED, { transactionHashes: [keccak256(signed[2])] }),
  ];
  const [crossed, other, failed] = [await send(signed[0]), await send(signed[1]), await send(signed[2])];
  const guest = live(await rpc(2, "eth_getTransactionReceipt", crossed.transactionHash), 2);
  const resumed = await subscribe(t, ANY, EXECUTED, { from: earlier.from, fromBlock: earlier.blockNumber });
  const hasFailed = (/** @type {any[]} */ feed) => feed.flat().some((it) => it.transactionHash === failed.transactionHash);
  await eventually(() => [byAlice, toNear, resumed, blocks, chosen].every(hasFailed) && toFar.length > 0);

  assert.equal(failed.status, "0x0");
  assert.deepEqual(byAlice, [live(crossed), guest, live(failed)]);
  assert.deepEqual(resumed, [live(earlier), ...byAlice]);
  assert.deepEqual(toNear, [live(crossed), live(other), live(failed)]);
  assert.deepEqual(toFar, [guest]);
  assert.deepEqual(chosen, [[failed]]);
  for (const receipts of blocks) assert.deepEqual(receipts, await rpc(1, "eth_getBlockReceipts", receipts[0].blockHash));
});

test("a reader that stops holds up no send, and then misses nothing", async (t) => {
  const [alice, socket] = [await newUser(1), await openSocket(ANY)];
  t.after(socket.close);
  const heard = await socket.subscribe(EXECUTED, { from: alice.address });
  // Each makes 8,000 logs, so together they are more than a connection may have unwritten.
  const logging = { to: undefined, data: "0x611f405b805f5fa1600190038060035700", gas: 7_000_000n };
  const signed = await Promise.all([...Array(8).keys()].map((nonce) => alice.sign(nonce, logging)));
  socket.pause();
  for (const raw of signed) await rpc(1, "eth_sendRawTransaction", raw);
  socket.resume();
  await eventually(() => heard.length >= signed.length);
  assert.deepEqual(heard.map((it) => [it.transactionHash, it.logs.length]), signed.map((raw) => [keccak256(raw), 8_000]));
});

test("a filter that would be misread, or is too long, is refused", async (t) => {
  const [any, one] = [await openSocket(ANY), await openSocket(socketUrl(1))];
  t.after(any.close);
  t.after(one.close);
  const many = Array.from({ length: 10_001 }, (_, nth) => toHex(nth, { size: 20 }));
  for (const params of [[EXECUTED, { address: SYSTEM }], [EXECUTED, { from: "0x12" }], [EXECUTED, { to: many }], [SEALED, { from: SYSTEM }], [SEALED, {}, {}]]) {
    assert.equal((await one.ask("eth_subscribe", ...params)).error?.code, -32602);
  }
  assert.deepEqual((await any.ask("eth_subscribe", SEALED)).error, (await any.ask("eth_subscribe", "newHeads")).error);
});

test("a reorg removes receipts newest first, before their redo and its drops", { skip }, async (t) => {
  const [to, alice, bob] = [await newCounter(1), await newUser(1), await newUser(1)];
  await reached("finalized", BigInt(await rpc(1, "eth_blockNumber")) + 1n);
  const add = (/** @type {bigint} */ amount) => ({ to, data: calldata("add", amount) });
  const [kept, outbid, rival] = [await alice.sign(0, add(1n)), await bob.sign(0, add(2n)), await bob.sign(0, add(100n))];
  const heard = await subscribe(t, ANY, EXECUTED, { to });
  const sealed = await subscribe(t, socketUrl(1), SEALED, { transactionHashes: [keccak256(kept)] });
  const first = await send(kept);
  await eventually(() => sealed.length > 0);
  const second = await send(outbid);

  await promisify(execFile)(binary, ["reorg", "--dir", dir, "--depth", "4", "--first", rival]);

  await eventually(() => heard.length >= 6 && sealed.length >= 2);
  const [won, redone] = await Promise.all([rival, kept].map((raw) => rpc(1, "eth_getTransactionReceipt", keccak256(raw))));
  assert.deepEqual(heard, [live(first), live(second), live(second, 1, true), live(first, 1, true), live(won), live(redone)]);
  assert.deepEqual(sealed, [[first], [redone]]);
});

test("a feed from a block that is yet to come gives no earlier receipt", async (t) => {
  const { address: from, sign } = await newUser(1);
  const first = BigInt(await rpc(1, "eth_blockNumber")) + 6n;
  const feed = await subscribe(t, socketUrl(1), EXECUTED, { from, fromBlock: toHex(first) });
  let [nonce, receipt] = [0, await send(await sign(0))];
  while (BigInt(receipt.blockNumber) < first) {
    await reached("latest", BigInt(receipt.blockNumber));
    receipt = await send(await sign(++nonce));
  }
  await eventually(() => feed.some(({ transactionHash }) => transactionHash === receipt.transactionHash));
  assert.deepEqual(feed, [live(receipt)]);
});
