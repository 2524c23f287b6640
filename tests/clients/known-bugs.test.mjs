// Bugs that other nodes have had in public. The two about reorgs are in reorg.test.mjs.
// @ts-check

import assert from "node:assert/strict";
import { test } from "node:test";
import { JsonRpcProvider, NonceManager, Wallet } from "ethers";
import { keccak256, toHex } from "viem";
import { FAUCET, calldata, failure, httpUrl, newCounter, newUser, reached, rpc } from "./support.mjs";

test("reth 10881: once there is a receipt, the nonce has moved on", async () => {
  const { sign, address } = await newUser(1);
  for (let nonce = 0; nonce < 25; nonce++) {
    await rpc(1, "eth_sendRawTransactionSync", await sign(nonce));
    for (const tag of ["pending", "latest"]) {
      assert.equal(Number(await rpc(1, "eth_getTransactionCount", address, tag)), nonce + 1);
    }
  }
});

test("ethers 4549: both documented ways round the client's cached nonce work", async (t) => {
  const providers = [{ cacheTimeout: -1 }, {}].map((options) => new JsonRpcProvider(httpUrl(1), undefined, options));
  t.after(() => providers.map((provider) => provider.destroy()));
  const { key, address } = await newUser(1);
  for (const signer of [new Wallet(key, providers[0]), new NonceManager(new Wallet(key, providers[1]))]) {
    for (let value = 0; value < 3; value++) await signer.sendTransaction({ to: FAUCET.address, value });
  }
  assert.equal(await rpc(1, "eth_getTransactionCount", address, "pending"), "0x6");
});

test("viem 3873: a receipt's block can be fetched at once, by number and by hash", async () => {
  const { blockNumber, blockHash, transactionHash, transactionIndex } =
    await rpc(1, "eth_sendRawTransactionSync", await (await newUser(1)).sign(0));
  for (const block of [await rpc(1, "eth_getBlockByNumber", blockNumber, false), await rpc(1, "eth_getBlockByHash", blockHash, false)]) {
    assert.deepEqual([block.hash, block.transactions[Number(transactionIndex)]], [blockHash, transactionHash]);
  }
});

test("foundry 16035 and viem 4218: a sync timeout, in hex or not, is code 4 with the hash", async () => {
  const { sign } = await newUser(1);
  const early = await sign(1);
  for (const timeout of [20, "0x14"]) {
    const { code, data } = await failure(1, "eth_sendRawTransactionSync", early, timeout);
    assert.deepEqual([code, data], [4, keccak256(early)]);
  }
  await rpc(1, "eth_sendRawTransactionSync", await sign(0));
  assert.equal((await rpc(1, "eth_sendRawTransactionSync", early)).status, "0x1");
});

test("foundry 10860: no sync send misses its receipt", async () => {
  const { sign } = await newUser(1);
  const signed = await Promise.all(Array.from({ length: 200 }, (_, nonce) => sign(nonce)));
  // Each goes twice, so that repeats race their own receipts too.
  const sent = signed.flatMap((raw) => [raw, raw]);
  const receipts = await Promise.all(sent.map((raw) => rpc(1, "eth_sendRawTransactionSync", raw, null, { resend: true })));
  assert.deepEqual(receipts.map((receipt) => receipt.transactionHash), sent.map((raw) => keccak256(raw)));
});

test("foundry 11375: a call may carry both input and data, if they agree", async () => {
  const [to, data] = [await newCounter(1), calldata("add", 2n)];
  assert.equal(Number(await rpc(1, "eth_call", { to, data, input: data })), 2);
  assert.match((await failure(1, "eth_call", { to, data, input: "0x" })).message, /both "data" and "input"/);
});

test("hardhat 8043: a revert is code 3 with its data", async () => {
  const call = { to: await newCounter(1), data: calldata("add", 13n) };
  for (const method of ["eth_call", "eth_estimateGas"]) {
    const { code, message, data } = await failure(1, method, call);
    assert.deepEqual([code, message, data.slice(0, 10)], [3, "execution reverted: unlucky", "0x08c379a0"]);
  }
});

test("foundry 7483: logIndex is the position in the block", async () => {
  const [to, { sign }] = [await newCounter(1), await newUser(1)];
  const receipts = [];
  for (let nonce = 0; nonce < 8; nonce++) {
    receipts.push(await rpc(1, "eth_sendRawTransactionSync", await sign(nonce, { to, data: calldata("add", 1n) })));
  }
  for (const { blockHash, logs } of receipts) {
    const inBlock = await rpc(1, "eth_getLogs", { blockHash });
    for (const log of logs) assert.deepEqual(inBlock[Number(log.logIndex)], log);
  }
});

test("foundry 3115: N blocks of fee history have N ratios and N + 1 base fees", async () => {
  await reached("latest", 3n);
  const { oldestBlock, gasUsedRatio, baseFeePerGas, reward } = await rpc(1, "eth_feeHistory", 3, "0x3", [20, 80]);
  assert.deepEqual([oldestBlock, gasUsedRatio.length, baseFeePerGas.length], ["0x1", 3, 4]);
  assert.deepEqual(reward, Array(3).fill(["0x0", "0x0"]));
  assert.equal((await rpc(1, "eth_feeHistory", "0xa", "0x1", [])).gasUsedRatio.length, 2);
});

test("besu 492: an estimate is enough for nested calls, which the gas used is not", async () => {
  const call = { to: await newCounter(1), data: calldata("nest", 12n) };
  const { sign } = await newUser(1);
  const gas = BigInt(await rpc(1, "eth_estimateGas", call));
  const enough = await rpc(1, "eth_sendRawTransactionSync", await sign(0, { ...call, gas }));
  const short = await rpc(1, "eth_sendRawTransactionSync", await sign(1, { ...call, gas: BigInt(enough.gasUsed) }));
  assert.deepEqual([enough.status, short.status], ["0x1", "0x0"]);
});

test("foundry 8814: an estimate may name a future nonce", async () => {
  const { address } = await newUser(1);
  assert.equal(Number(await rpc(1, "eth_estimateGas", { from: address, to: FAUCET.address, nonce: toHex(50) })), 21_000);
});
