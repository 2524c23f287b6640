// An answer is whole, an argument is applied or refused, and what a number or a hash names does not change.
// @ts-check

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { toHex } from "viem";
import { FAUCET, calldata, eventually, failure, httpUrl, newCounter, newUser, post, reached, rpc } from "./support.mjs";

const INVALID_PARAMS = -32602;
const head = async () => BigInt(await rpc(1, "eth_blockNumber"));
/** @param {string} method @param {unknown[]} params */
const refused = async (method, ...params) => assert.equal((await failure(1, method, ...params)).code, INVALID_PARAMS, JSON.stringify(params));

test("what is read by a fresh receipt's block number or hash is what the sealed block gives", async () => {
  const [to, { sign, address }] = [await newCounter(1), await newUser(1)];
  const signed = await Promise.all([0, 1, 2, 3].map((nonce) => sign(nonce, { to, data: calldata("add", 1n) })));
  await reached("latest", (await head()) + 1n);
  const { blockNumber, blockHash, transactionHash } = await rpc(1, "eth_sendRawTransactionSync", signed[0]);
  const read = () =>
    Promise.all([
      ...[blockNumber, blockHash].flatMap((block) => {
        const by = block === blockHash ? "Hash" : "Number";
        return [
          rpc(1, `eth_getBlockBy${by}`, block, true),
          rpc(1, `eth_getBlockTransactionCountBy${by}`, block),
          rpc(1, `eth_getTransactionByBlock${by}AndIndex`, block, "0x1"),
          rpc(1, "eth_getBlockReceipts", block),
          rpc(1, "eth_call", { to, data: calldata("count") }, block),
          rpc(1, "eth_getTransactionCount", address, block),
          rpc(1, "eth_getStorageAt", to, "0x0", block),
        ];
      }),
      rpc(1, "eth_feeHistory", 1, blockNumber),
      rpc(1, "eth_getLogs", { blockHash }),
      rpc(1, "eth_getLogs", { fromBlock: blockNumber, toBlock: blockNumber }),
      rpc(1, "flotilla_getRecord", blockNumber),
      rpc(1, "flotilla_getSlot", blockNumber).then((slot) => slot?.hash),
    ]);

  const [early, onwards] = [read(), rpc(1, "eth_getLogs", { address: to, fromBlock: blockNumber })];
  for (const raw of signed.slice(1)) await rpc(1, "eth_sendRawTransactionSync", raw);
  await reached("latest", blockNumber);

  assert.deepEqual(await early, await read());
  assert.equal((await onwards)[0]?.transactionHash, transactionHash);
});

test("the open block is served as pending, with no hash", async () => {
  const { sign } = await newUser(1);
  let nonce = 0;
  const { receipt, pending } = await eventually(async () => {
    const receipt = await rpc(1, "eth_sendRawTransactionSync", await sign(nonce++));
    const pending = await rpc(1, "eth_getBlockByNumber", "pending", false);
    return pending.number === receipt.blockNumber ? { receipt, pending } : undefined;
  });
  assert.deepEqual([pending.hash, pending.transactions[Number(receipt.transactionIndex)]], [null, receipt.transactionHash]);
});

test("reads that wait for a seal hold up no other read", async () => {
  await eventually(async () => {
    const open = (await head()) + 1n;
    // Together these count as more reads than one batch may have in progress.
    const waiting = Array(32).fill({ id: 1, method: "eth_getBlockReceipts", params: [toHex(open)] });
    /** @type {{ id: number, result: any }[]} */
    const replies = await (await post(httpUrl(1), [...waiting, { id: 2, method: "eth_blockNumber" }])).json();
    assert.ok(replies.every((reply) => reply.result));
    return replies.some(({ id, result }) => id === 2 && BigInt(result) < open);
  });
});

test("a range that is reversed, pending or past the open block is refused", async () => {
  await reached("latest", 2n);
  const [now, future] = [toHex(await head()), toHex((await head()) + 1000n)];
  const ranges = [["0x2", "0x1"], [now, "pending"], ["pending", "latest"]];
  for (const [fromBlock, toBlock] of [...ranges, [now, future], [future, future], [future, "latest"], ["latest", "earliest"]]) {
    await refused("eth_getLogs", { fromBlock, toBlock });
  }
  for (const [fromBlock, toBlock] of [...ranges, ["0x0", "finalized"], ["0x0", "safe"]]) {
    await refused("eth_newFilter", { fromBlock, toBlock });
  }
  await refused("eth_feeHistory", 1, future);
});

test("a filter keeps to its block hash, and gives whole transactions if asked", async () => {
  const [to, { sign }] = [await newCounter(1), await newUser(1)];
  const { hash: blockHash } = await rpc(1, "eth_getBlockByNumber", "latest", false);
  const [logs, transactions] = [await rpc(1, "eth_newFilter", { blockHash }), await rpc(1, "eth_newPendingTransactionFilter", true)];
  const { blockNumber, transactionHash } = await rpc(1, "eth_sendRawTransactionSync", await sign(0, { to, data: calldata("add", 1n) }));
  await reached("latest", blockNumber);
  assert.deepEqual(await rpc(1, "eth_getFilterChanges", logs), []);
  assert.deepEqual((await rpc(1, "eth_getFilterChanges", transactions)).at(-1), await rpc(1, "eth_getTransactionByHash", transactionHash));
});

test("a storage key is hex, with or without its prefix, of at most 64 digits", async () => {
  const { client } = await newUser(1);
  // Stores 7 in slot 0x10.
  const { contractAddress } = await client.sendTransactionSync({ data: "0x6007601055" });
  for (const key of ["10", "0x10", "0X010", toHex(16, { size: 32 })]) assert.equal(Number(await rpc(1, "eth_getStorageAt", contractAddress, key)), 7);
  for (const key of [`0x${"0".repeat(65)}`, "0x1_0", "0xg", "0o20", 16]) await refused("eth_getStorageAt", contractAddress, key);
});

test("an argument that a method does not take is refused", async () => {
  await rpc(1, "eth_getBalance", FAUCET.address, "latest", null);
  await refused("eth_getBalance", FAUCET.address, "latest", {});
  await refused("eth_blockNumber", "finalized");
  await refused("eth_createAccessList", { to: FAUCET.address }, "latest", {}, { number: "0x1" });
});

test("every method in the manual refuses a surplus argument", async () => {
  const manual = readFileSync(join(import.meta.dirname, "../../docs/reference/json-rpc.md"), "utf8");
  const named = new Set(manual.match(/\b((eth|net|web3|debug)_|flotilla_get)\w+(?=[`(])/g));
  for (const name of ["eth_getProof", "eth_subscribe"]) named.delete(name);
  assert.ok(named.size > 45);
  for (const method of named) assert.match((await failure(1, method, ...Array(9).fill(null), 1)).message, /too many arguments/, method);
});

test("a block of many logs gives each search its own, whatever was asked before", async () => {
  // It logs each number from 1,100 down to 1 as a topic.
  const data = "0x61044c5b805f5fa1600190038060035700";
  const { blockHash, logs } = await rpc(1, "eth_sendRawTransactionSync", await (await newUser(1)).sign(0, { to: undefined, data, gas: 2_000_000n }));
  assert.equal(logs.length, 1_100);
  const search = (/** @type {number[]} */ ...numbers) => rpc(1, "eth_getLogs", { blockHash, topics: [numbers.map((number) => toHex(number, { size: 32 }))] });
  assert.deepEqual(await search(1_101), []);
  assert.deepEqual(await search(1_100), [logs[0]]);
  assert.deepEqual(await search(0, 1), [logs[1_099]]);
});
