// The reorg needs the operator's command: FLOTILLA_BINARY and FLOTILLA_DIR.
// @ts-check

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { concat, keccak256, recoverTransactionAddress, size, toHex } from "viem";
import { openSocket } from "./socket.mjs";
import { GATEWAY, SYSTEM, calldata, chainId, eventually, newCounter, newUser, reached, rpc, socketUrl } from "./support.mjs";

const { FLOTILLA_BINARY: binary = "", FLOTILLA_DIR: dir = "" } = process.env;
const skip = !(binary && dir) && "no operator's directory was given";
const ANY = `${GATEWAY.replace(/^http/, "ws")}/any`;
const topics = [keccak256(toHex("Added(address,uint256,uint256)"))];

/** @param {import("node:test").TestContext} t @param {string} url @param {object} filter */
async function subscribe(t, url, filter) {
  const socket = await openSocket(url);
  t.after(socket.close);
  return socket.subscribe("flotilla_executedLogs", filter);
}

test("logs come as their receipts show them, for one chain or for all in the one order", async (t) => {
  const [near, far, alice, bob] = [await newCounter(1), await newCounter(2), await newUser(1), await newUser(2)];
  const filter = { address: [near, far], topics };
  const [all, onFar] = [await subscribe(t, ANY, filter), await subscribe(t, socketUrl(2), filter)];
  const accessList = [{ address: SYSTEM, storageKeys: [toHex(chainId(2), { size: 32 })] }];
  const both = { to: near, data: calldata("addBoth", BigInt(chainId(2)), far, 1n, 1n), accessList };
  const nonces = [...Array(20).keys()];
  const receipts = await Promise.all([
    ...nonces.map(async (nonce) => rpc(1, "eth_sendRawTransactionSync", await alice.sign(nonce, both))),
    ...nonces.map(async (nonce) => rpc(2, "eth_sendRawTransactionSync", await bob.sign(nonce, { to: far, data: calldata("add", 1n) }))),
  ]);
  await eventually(() => all.length >= 60 && onFar.length >= 40);

  receipts.sort((a, b) => a.blockNumber - b.blockNumber || a.frame - b.frame || a.rank - b.rank);
  const expected = [];
  for (const { transactionHash, branch, frame, rank } of receipts) {
    for (const chain of [1, 2]) {
      const receipt = await rpc(chain, "eth_getTransactionReceipt", transactionHash);
      if (receipt) expected.push({ ...receipt.logs[0], chainId: toHex(chainId(chain)), branch, frame, rank });
    }
  }
  assert.deepEqual(all, expected);
  assert.deepEqual(onFar, expected.filter((log) => Number(log.chainId) === chainId(2)));
});

test("a filter with an end is refused", async (t) => {
  const socket = await openSocket(ANY);
  t.after(socket.close);
  assert.equal((await socket.ask("eth_subscribe", "flotilla_executedLogs", { toBlock: "0x1" })).error?.code, -32602);
});

test("a reorg removes logs newest first, the open slot's too, before their redo", { skip }, async (t) => {
  const [to, alice, bob] = [await newCounter(1), await newUser(1), await newUser(1)];
  await reached("finalized", BigInt(await rpc(1, "eth_blockNumber")) + 1n);
  const heard = await subscribe(t, ANY, { address: to, topics });
  const rival = await bob.sign(0, { to, data: calldata("add", 100n) });
  const { blockNumber } = await rpc(1, "eth_sendRawTransactionSync", await alice.sign(0, { to, data: calldata("add", 1n) }));
  await reached("latest", blockNumber);
  await rpc(1, "eth_sendRawTransactionSync", await alice.sign(1, { to, data: calldata("add", 2n) }));

  await promisify(execFile)(binary, ["reorg", "--dir", dir, "--depth", "3", "--first", rival]);

  await eventually(() => heard.length >= 7);
  const counts = [[1, false], [3, false], [3, true], [1, true], [100, false], [101, false], [103, false]];
  assert.deepEqual(heard.map((log) => [Number(log.data), log.removed]), counts);
  assert.deepEqual(heard[3], { ...heard[0], removed: true });
});

/** @param {{address: `0x${string}`, topics: `0x${string}`[], data: `0x${string}`}[]} logs */
const logsHash = (logs) =>
  keccak256(concat(["0x", ...logs.flatMap(({ address, topics, data }) => [address, toHex(topics.length, { size: 1 }), ...topics, toHex(size(data), { size: 4 }), data])]));

test("the feed of revisions says which receipts only moved, which changed and which are gone", { skip }, async (t) => {
  const [near, far, alice, bob, carol] = [await newCounter(1), await newCounter(2), await newUser(1), await newUser(2), await newUser(1)];
  await reached("finalized", BigInt(await rpc(1, "eth_blockNumber")) + 1n);
  const socket = await openSocket(ANY);
  t.after(socket.close);
  const accessList = [{ address: SYSTEM, storageKeys: [toHex(chainId(2), { size: 32 })] }];
  const both = await alice.sign(0, { to: near, data: calldata("addBoth", BigInt(chainId(2)), far, 1n, 1n), accessList });
  const [outbid, rival] = [await bob.sign(0, { to: far, data: calldata("add", 1n) }), await bob.sign(0, { to: far, data: calldata("add", 100n) })];
  const unwatched = await carol.sign(0, { to: near, data: calldata("add", 1n) });
  const feed = await socket.subscribe("flotilla_revisions", { from: [await recoverTransactionAddress({ serializedTransaction: /** @type {`0x02${string}`} */ (both) })] });
  await rpc(1, "eth_sendRawTransactionSync", both);
  const receipts = () => Promise.all([1, 2].map((chain) => rpc(chain, "eth_getTransactionReceipt", keccak256(both))));
  const old = await receipts();
  await rpc(1, "eth_sendRawTransactionSync", unwatched);
  await rpc(2, "eth_sendRawTransactionSync", outbid);

  await promisify(execFile)(binary, ["reorg", "--dir", dir, "--depth", "3", "--first", rival]);

  await eventually(() => feed.flat().some((item) => item.dropped));
  const expected = (await receipts()).map(({ transactionHash, transactionIndex, blockHash, blockNumber, status, gasUsed, logs }, at) => {
    const place = { transactionHash, transactionIndex, blockHash, blockNumber, logIndex: logs[0].logIndex };
    return { chainId: toHex(chainId(at + 1)), ...place, status, gasUsed, logsHash: logsHash(logs) };
  });
  assert.deepEqual(feed.flat(), [...expected, { chainId: toHex(chainId(2)), transactionHash: keccak256(outbid), dropped: true }]);
  assert.deepEqual(old.map(({ logs }, at) => logsHash(logs) === expected[at].logsHash), [true, false]);
  assert.equal((await socket.ask("eth_subscribe", "flotilla_revisions", { address: near })).error?.code, -32602);
});
