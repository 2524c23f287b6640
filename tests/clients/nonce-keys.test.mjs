// Nonce keys, signed by stock viem.
// @ts-check

import assert from "node:assert/strict";
import { test } from "node:test";
import { encodeAbiParameters, keccak256, toHex } from "viem";
import { FAUCET, SYSTEM, ask, eventually, failure, httpUrl, newUser, reached, rpc } from "./support.mjs";
import { reorg, skip } from "./tools/operator.mjs";

const SEND = "eth_sendRawTransactionSync";
/** @param {number} address @param {(number | bigint)[]} words */
const item = (address, ...words) => ({ address: toHex(address, { size: 20 }), storageKeys: words.map((word) => toHex(word, { size: 32 })) });
/** @param {number} key */
const keyed = (key) => ({ accessList: [item(0xf10a, key)] });
/** @param {string} address @param {number} key @param {string[]} block */
const nonce = async (address, key, ...block) => Number(await rpc(1, "flotilla_getNonce", address, toHex(key), ...block));

test("each key counts by itself, and pays once for its storage", async () => {
  const { address, sign } = await newUser(1);
  const call = { from: address, to: FAUCET.address, ...keyed(7) };
  const receipts = [];
  for (const [next, gas] of [[0, 45_300], [1, 25_300]]) {
    assert.equal(Number(await rpc(1, "eth_estimateGas", call)), gas);
    assert.equal(Number((await rpc(1, "eth_fillTransaction", call)).tx.nonce), next);
    receipts.push(await rpc(1, SEND, await sign(next, { ...keyed(7), gas: BigInt(gas) })));
  }
  await rpc(1, SEND, await sign(0, keyed(0)));
  assert.deepEqual(await Promise.all([0, 7, 8].map((key) => nonce(address, key))), [1, 2, 0]);
  assert.match((await failure(1, SEND, await sign(1, { ...keyed(7), value: 1n }))).message, /^nonce too low: next nonce 2/);
  const calls = [2, 3].map((next) => ({ ...call, nonce: toHex(next), maxFeePerGas: toHex(10n ** 9n), gas: "0x10000" }));
  const [simulated] = await rpc(1, "eth_simulateV1", { blockStateCalls: [{ calls }], validation: true });
  assert.deepEqual(simulated.calls.map((/** @type {any} */ { status }) => status), ["0x1", "0x1"]);

  await reached("finalized", receipts[1].blockNumber);
  const slot = keccak256(encodeAbiParameters([{ type: "address" }, { type: "uint256" }], [address, 7n]));
  assert.equal(Number(await rpc(1, "eth_getStorageAt", SYSTEM, slot, "finalized")), 2);
  assert.deepEqual([await nonce(address, 7, "finalized"), await nonce(address, 7, toHex(BigInt(receipts[0].blockNumber) - 1n))], [2, 0]);
});

test("a gap or an expiry in one key holds up no other", async () => {
  const { address, sign } = await newUser(1);
  const expired = await sign(0, { accessList: [item(0xf10a, 1), item(0xf109, 1)] });
  assert.equal((await failure(1, SEND, expired)).data.reason, "expired");
  // Neither can run, since nonce 0 of its sequence never comes.
  const stuck = [await sign(1, keyed(1)), await sign(1)].map((raw) => ask(httpUrl(1), SEND, raw));
  const others = await Promise.all(Array.from({ length: 40 }, async (_, nth) => rpc(1, SEND, await sign(0, keyed(2 + nth)))));
  assert.ok(others.every(({ status }) => status === "0x1"));
  assert.deepEqual(await Promise.all([0, 1, 2].map((key) => nonce(address, key, "pending"))), [0, 0, 1]);
  for (const { error } of await Promise.all(stuck)) assert.deepEqual([error?.code, error?.data], [6, "0x0"]);
});

test("a bad key gets a clear error", async () => {
  const { address, sign } = await newUser(1);
  for (const accessList of [[item(0xf10a)], [item(0xf10a, 1, 2)], [item(0xf10a, 1), item(0xf10a, 1)]]) {
    const call = { from: address, to: address, accessList };
    for (const [method, given] of /** @type {const} */ ([[SEND, await sign(0, { accessList })], ["eth_estimateGas", call], ["eth_fillTransaction", call]])) {
      assert.match((await failure(1, method, given)).message, /^malformed nonce key/);
    }
  }
  assert.match((await failure(1, SEND, await sign(0, { ...keyed(1), to: undefined, data: "0x00" }))).message, /cannot create a contract/);
  for (const key of ["0xg", `0x${"1".repeat(65)}`, null]) assert.match((await failure(1, "flotilla_getNonce", address, key)).message, /^malformed nonce key/);
  assert.equal(await nonce(address, 0), 0);
});

test("a reorg's rival takes one key's nonce, and the rest are redone once", { skip }, async () => {
  // On a slow machine the slot can be final before the reorg comes. Then it starts again.
  await eventually(async () => {
    const { address, sign } = await newUser(1);
    await reached("finalized", BigInt(await rpc(1, "eth_blockNumber")) + 1n);
    const raws = await Promise.all([[1, 0], [1, 1], [2, 0], [0, 0]].map(([key, next]) => sign(next, keyed(key))));
    const rival = await sign(0, { ...keyed(1), value: 1n });
    for (const raw of raws) await rpc(1, SEND, raw);
    await reorg(3, rival);
    assert.deepEqual(await Promise.all([0, 1, 2].map((key) => nonce(address, key, "pending"))), [1, 2, 1]);
    const settled = (/** @type {`0x${string}`} */ raw) =>
      eventually(async () => /final|dropped/.exec((await rpc(1, "flotilla_getTransactionStatus", keccak256(raw))).state)?.[0]);
    const [first, ...rest] = await Promise.all(raws.map(settled));
    assert.deepEqual(rest, ["final", "final", "final"]);
    return first === "dropped";
  });
});
