// What lets a client cross chains and pay fees without knowing of Flotilla.
// @ts-check

import assert from "node:assert/strict";
import { test } from "node:test";
import { encodeFunctionData, parseAbi, parseEther, toHex } from "viem";
import { generatePrivateKey, privateKeyToAddress } from "viem/accounts";
import { SYSTEM, chainId, failure, newUser, rpc } from "./support.mjs";

const abi = parseAbi([
  "function declare(uint256[] chainIds)",
  "function callOn(uint256 chainId, address to, bytes data) payable returns (bytes)",
  "function run((uint256 chainId, address to, uint256 value, bytes data)[] legs) returns (bytes[])",
]);
const newAddress = () => privateKeyToAddress(generatePrivateKey());

test("after one `declare`, viem crosses chains with no access list", async () => {
  const { client, address } = await newUser(1);
  const payee = newAddress();
  /** @param {number} chain */
  const pay = (chain) =>
    client.writeContractSync({ address: SYSTEM, abi, functionName: "callOn", args: [BigInt(chainId(chain)), payee, "0x"], value: 5n });
  /** @param {number[]} chains */
  const declare = (chains) =>
    client.writeContractSync({ address: SYSTEM, abi, functionName: "declare", args: [chains.map((chain) => BigInt(chainId(chain)))] });

  await assert.rejects(pay(2), /7350002 is not declared/);
  await declare([2, 4]);
  assert.equal(await client.getStorageAt({ address: SYSTEM, slot: address }), toHex(0b1010, { size: 32 }));
  assert.equal((await pay(2)).status, "success");
  assert.equal(await rpc(2, "eth_getBalance", payee, "latest"), "0x5");
  await assert.rejects(pay(3), /7350003 is not declared/);
  await declare([]);
  await assert.rejects(pay(2), /7350002 is not declared/);
});

test("a tip is not charged, whatever the transaction's type", async () => {
  const { client, address } = await newUser(1);
  const baseFee = await client.getGasPrice();
  for (const fee of [{ gasPrice: 10n ** 9n }, { maxFeePerGas: 10n ** 9n, maxPriorityFeePerGas: 10n ** 8n }]) {
    assert.equal((await client.sendTransactionSync({ to: address, ...fee })).effectiveGasPrice, baseFee);
  }
  assert.equal(await client.getBalance({ address }), parseEther("1") - 2n * 21_000n * baseFee);
});

test("a leg that fails with no data is named", async () => {
  const { address: from } = await newUser(1);
  const legs = [1, 3].map((chain) => ({ chainId: BigInt(chainId(chain)), to: newAddress(), value: 1n, data: toHex("") }));
  const data = encodeFunctionData({ abi, functionName: "run", args: [legs] });
  const { message } = await failure(1, "eth_call", { from, to: SYSTEM, data }, "latest");
  assert.match(message, /leg 1, on chain 7350003, failed/);
});
