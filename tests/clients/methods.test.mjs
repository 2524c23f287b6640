// The newer standard methods, and the options of calls and sends.
// @ts-check

import assert from "node:assert/strict";
import { test } from "node:test";
import { gzipSync } from "node:zlib";
import { http, keccak256, pad, parseTransaction, toBytes, toHex } from "viem";
import { FAUCET, calldata, connect, eventually, failure, httpUrl, newCounter, newUser, reached, rpc } from "./support.mjs";

test("a stock viem send takes two requests, and fetches no block", async () => {
  const [{ account }, to, methods] = [await newUser(1), await newCounter(1), /** @type {string[]} */ ([])];
  const client = connect(1, account, http(httpUrl(1), { onFetchRequest: (_, { body }) => void methods.push(JSON.parse(`${body}`).method) }));
  for (const type of /** @type {any[]} */ ([undefined, "legacy", "eip2930"])) {
    const receipt = await client.sendTransactionSync({ to, data: calldata("add", 1n), type });
    assert.deepEqual([receipt.type, methods.splice(0)], [type ?? "eip1559", ["eth_fillTransaction", "eth_sendRawTransactionSync"]]);
  }
});

test("`eth_config` names the chain, its genesis, and just the precompiles that run", async () => {
  const { current, next, last } = await rpc(2, "eth_config");
  const { hash } = await rpc(2, "eth_getBlockByNumber", "earliest", false);
  // Gzip ends in its contents' CRC-32 and length.
  const forkId = toHex(gzipSync(toBytes(hash)).subarray(-8, -4).reverse());
  assert.deepEqual([current.chainId, current.forkId, current.blobSchedule.max, next, last], [await rpc(2, "eth_chainId"), forkId, 0, null, null]);
  assert.equal(current.precompiles.P256VERIFY, toHex(0x100, { size: 20 }));
  const addresses = Object.values(current.precompiles).map(Number).sort((a, b) => a - b);
  assert.deepEqual(addresses, [...Array.from({ length: 17 }, (_, index) => index + 1), 0x100]);
  assert.equal(await rpc(2, "eth_call", { to: current.precompiles.ID, data: "0x1234" }), "0x1234");
  await reached("latest", 1n);
  const newest = await rpc(2, "eth_getBlockByNumber", "latest", false);
  assert.equal(await rpc(2, "eth_call", { to: current.systemContracts.HISTORY_STORAGE_ADDRESS, data: pad(newest.number) }), newest.evmHash);
});

test("a filled transaction keeps what was given, and fails as its estimate would", async () => {
  const { address: from, client } = await newUser(1);
  await client.sendTransactionSync({ to: from });
  const [{ raw, tx }, fee] = [await rpc(1, "eth_fillTransaction", { from, to: from, maxPriorityFeePerGas: "0x2" }), await rpc(1, "eth_baseFee")];
  assert.deepEqual([tx.nonce, tx.gas, tx.maxFeePerGas, parseTransaction(raw).nonce], ["0x1", toHex(21_000), toHex(BigInt(fee) + 2n), 1]);
  const given = { from, nonce: "0x9", gas: "0x1", gasPrice: "0x3", value: "0x4", input: "0xfe" };
  assert.deepEqual((await rpc(1, "eth_fillTransaction", given)).tx, { ...given, from: from.toLowerCase(), to: null, type: "0x0", chainId: tx.chainId });
  for (const [fields, code] of [[{ data: "0x5f5ffd" }, 3], [{ chainId: "0x1" }, -32000], [{ type: "0x3" }, -32602]]) {
    assert.equal((await failure(1, "eth_fillTransaction", { from, ...Object(fields) })).code, code);
  }
});

test("an estimate and a fill refuse what is too large to send, and a call does not", async () => {
  const { address: from, client } = await newUser(1);
  const sized = (/** @type {number} */ bytes) => ({ from, to: from, data: pad("0x", { size: bytes }) });
  const listing = { from, to: from, accessList: [{ address: from, storageKeys: Array(4_000).fill(pad("0x1")) }] };
  for (const call of [sized(128 * 1024), listing]) {
    for (const method of ["eth_estimateGas", "eth_fillTransaction"]) assert.match((await failure(1, method, call)).message, /^oversized data/);
    assert.match((await failure(1, "eth_fillTransaction", { ...call, gas: "0xffffff" })).message, /^oversized data/);
    assert.equal(await rpc(1, "eth_call", call), "0x");
  }
  const nearly = sized(128 * 1024 - 128);
  await rpc(1, "eth_fillTransaction", nearly);
  assert.equal((await client.sendTransactionSync({ to: from, data: nearly.data })).status, "success");
});

test("a call may use more gas than a transaction, and an estimate may not", async () => {
  // It returns the gas that it has, unless that is under 2^24.
  const to = `0x${"77".repeat(20)}`;
  const params = [{ to }, "latest", { [to]: { code: "0x5a805f5260181c600b57fe5b60205ff3" } }];
  assert.equal(Number(await rpc(1, "eth_call", ...params)), 50_000_000 - 21_002);
  assert.match((await failure(1, "eth_estimateGas", ...params)).message, /invalid opcode/);
});

test("an estimate still suffices if the transaction lands in the next block", async () => {
  // Like a Uniswap pair, it writes to storage only once the block has changed. The call's data is the block's number.
  const to = `0x${"77".repeat(20)}`;
  const gas = await eventually(async () => {
    const sealed = await rpc(1, "eth_blockNumber");
    const call = { to, data: pad(toHex(BigInt(sealed) + 1n)) };
    const estimate = await rpc(1, "eth_estimateGas", call, "latest", { [to]: { code: "0x5f354314600a57435f555b" } });
    return sealed === (await rpc(1, "eth_blockNumber")) && Number(estimate);
  });
  assert.ok(Number(gas) > 43_000, `${gas}`);
});

test("an estimate allows for a whole slot's time, and for the open block's hash", async () => {
  const [to, { slotMs }] = [`0x${"77".repeat(20)}`, await rpc(1, "flotilla_getStatus")];
  const now = () => rpc(1, "eth_call", { data: "0x435f524260205260405ff3" });
  // The call's data is the open block's number and time. One stores that block's hash, and one whether a slot has passed.
  for (const code of ["0x5f35405f55", `0x602035420360${toHex(Math.floor(slotMs / 1000), { size: 1 }).slice(2)}105f55`]) {
    const gas = await eventually(async () => {
      const data = await now();
      const estimate = await rpc(1, "eth_estimateGas", { to, data }, "latest", { [to]: { code } });
      return data === (await now()) && Number(estimate);
    });
    assert.ok(Number(gas) > 43_000, `${gas} for ${code}`);
  }
});

test("viem's simulation with asset changes sees the open block only at `pending`", async () => {
  const failed = await eventually(async () => {
    const [sealed, { account, client }] = [await rpc(1, "eth_blockNumber"), await newUser(1)];
    const calls = [{ to: FAUCET.address, value: 1n }];
    await client.simulateCalls({ account, calls, traceAssetChanges: true, blockTag: "pending" });
    const outcome = await client.simulateCalls({ account, calls, traceAssetChanges: true }).then(() => "passed", String);
    return sealed === (await rpc(1, "eth_blockNumber")) && outcome;
  });
  assert.match(`${failed}`, /insufficient funds/);
});

test("headers and storage values agree with the older methods, and absent methods say why", async () => {
  const to = await newCounter(1);
  const { blockHash, blockNumber } = await connect(1, FAUCET).sendTransactionSync({ to, data: calldata("add", 5n) });
  const header = await rpc(1, "eth_getBlockByHash", blockHash, false);
  for (const body of ["transactions", "uncles", "withdrawals"]) delete header[body];
  assert.deepEqual([await rpc(1, "eth_getHeaderByHash", blockHash), await rpc(1, "eth_getHeaderByNumber", toHex(blockNumber))], [header, header]);
  assert.equal(await rpc(1, "eth_getHeaderByNumber", "pending"), null);
  assert.deepEqual(await rpc(1, "eth_getStorageValues", { [to]: ["0x7", "0x0"] }), { [to]: [pad("0x0"), pad("0x5")] });
  assert.equal((await failure(1, "eth_getStorageValues", { [to]: [] })).code, -32602);
  assert.match((await failure(1, "eth_getProof", to, [], "latest")).message, /does not exist.*flotilla_getProof/);
});

test("an order that expires behind a gap never executes, and frees its nonce", async () => {
  const { sign } = await newUser(1);
  const [stale, first, fresh] = [await sign(1, { value: 1n }), await sign(0), await sign(1, { value: 2n })];
  const expiresAtMs = Date.now() + 300;
  const { code, data } = await failure(1, "eth_sendRawTransactionSync", stale, null, { expiresAtMs });
  assert.deepEqual([code, data, Date.now() >= expiresAtMs], [-32000, { reason: "expired" }, true]);
  assert.equal((await failure(1, "eth_sendRawTransactionSync", first, null, { expiresAtMs })).data.reason, "expired");
  for (const raw of [first, fresh]) await rpc(1, "eth_sendRawTransactionSync", raw, null, { expiresAtMs: Date.now() + 60_000 });
  assert.equal(await rpc(1, "eth_getTransactionReceipt", keccak256(stale)), null);
  assert.equal((await failure(1, "eth_sendRawTransactionSync", first, null, { expires: 1 })).code, -32602);
});

test("a resend gets its old receipt, however long ago it expired", async () => {
  const raw = await (await newUser(1)).sign(0);
  const receipt = await rpc(1, "eth_sendRawTransactionSync", raw);
  // By then the gateway no longer holds its slot.
  await reached("finalized", BigInt(receipt.blockNumber) + 17n);
  assert.deepEqual(await rpc(1, "eth_sendRawTransactionSync", raw, null, { expiresAtMs: 1, resend: true }), receipt);
});
