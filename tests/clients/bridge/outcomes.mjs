// What commands say when their transactions fail, or when they cannot finish.
// @ts-check

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, openSync } from "node:fs";
import { test } from "node:test";
import { decodeAbiParameters, keccak256, parseEther, parseTransaction, slice, toHex } from "viem";
import { call } from "../contracts.mjs";
import { FAUCET, GATEWAY, chainId, connect, eventually, rpc } from "../support.mjs";
import { reorg } from "../tools/operator.mjs";
import { BINARY, COIN, Token, allDelivered, anvil, balance, bridge, deposit, faultyNode, flotilla, listToken, newKey, portal, without } from "./network.mjs";
import { claim } from "./waits.mjs";

/** @import { Hex } from "viem" */

/** @param {string} path */
const gatewayAt = (path) => new URL(path, GATEWAY).href;

/** A key with coin on chain 1. */
async function fundedKey() {
  const key = await newKey();
  await connect(1, FAUCET).sendTransactionSync({ to: key.address, value: parseEther("1") });
  return key;
}

test("a command pays once though its revert is undone by a reorg", async (t) => {
  const [user, friend, token] = [await fundedKey(), await fundedKey(), await listToken(0)];
  await deposit(token, 600n, 1, friend.address);
  await allDelivered();
  const wrapped = { address: await bridge.read("wrapped", [token]), abi: Token.abi };
  const transfer = await friend.account.signTransaction({ ...call(wrapped, "transfer", user.address, 600n), chainId: chainId(1), nonce: 0, gas: 99_000n, maxFeePerGas: 10n ** 8n });
  const { openSlot } = await rpc(1, "flotilla_getStatus");
  await eventually(async () => (await rpc(1, "flotilla_getStatus")).sealedSlot >= openSlot + 2);
  /** @type {Promise<unknown> | undefined} */
  let reorged;
  const gateway = await faultyNode(t, async (method, params) => {
    if (method !== "eth_getTransactionReceipt") return undefined;
    const receipt = await rpc(1, method, ...params);
    if (receipt?.status === "0x0") await (reorged ??= reorg(2, transfer));
    return receipt;
  }, gatewayAt);
  await flotilla("bridge", "withdraw", "--chain", 1, "--token", token, "--amount", 600, "--gateway", gateway, ...user.flags);
  assert.ok(reorged);
  assert.deepEqual([await balance(1, token, user.address), await balance(1, token, friend.address)], [0n, 0n]);
  await assert.rejects(flotilla("bridge", "withdraw", "--chain", 1, "--token", token, "--amount", 600, ...user.flags), /reverted/);
  assert.equal(await rpc(1, "eth_getTransactionCount", user.address, "finalized"), "0x2");
});

test("a command reports no success that a reorg undoes", async (t) => {
  const [user, payee] = [await fundedKey(), await newKey()];
  const rival = await user.account.signTransaction({ to: user.address, chainId: chainId(1), nonce: 0, gas: 21_000n, maxFeePerGas: 10n ** 8n });
  const { openSlot } = await rpc(1, "flotilla_getStatus");
  await eventually(async () => (await rpc(1, "flotilla_getStatus")).sealedSlot >= openSlot + 2);
  /** @type {Promise<unknown> | undefined} */
  let reorged;
  const gateway = await faultyNode(t, async (method, params) => {
    if (method !== "eth_getTransactionReceipt") return undefined;
    const receipt = await rpc(1, method, ...params);
    if (receipt) await (reorged ??= reorg(2, rival));
    return receipt;
  }, gatewayAt);
  const withdrawing = ["bridge", "withdraw", "--chain", 1, "--amount", 5, "--to", payee.address, ...user.flags];
  await assert.rejects(flotilla(...withdrawing, "--gateway", gateway), /will never run/);

  await claim(await flotilla(...withdrawing), user.flags);
  assert.equal(await anvil("eth_getTransactionCount", user.address, "finalized"), "0x1");
});

test("a command pays once though it cannot print its outcome, and says so with any error until it has", async (t) => {
  const [{ flags }, index, full] = [await newKey(), await portal.read("queueLength"), openSync("/dev/full", "w")];
  t.after(() => closeSync(full));
  const command = ["bridge", "deposit", "--chain", "1", "--amount", "5", ...flags];
  const [code] = await once(spawn(BINARY, command, { stdio: ["ignore", full, "ignore"] }), "close");
  assert.notEqual(code, 0);
  await assert.rejects(flotilla(...command, "--ethereum", await faultyNode(t, () => assert.fail())), /may still take effect/);
  assert.deepEqual([await flotilla(...command), await portal.read("queueLength")], [`${index}`, index + 1n]);
  assert.equal(await flotilla(...command), `${index + 1n}`);
});

test("a forced withdrawal is not posted if it would revert, and fails if it does", async (t) => {
  const [{ address, flags }, token] = [await fundedKey(), await listToken(0)];
  await deposit(token, 500n, 1, address);
  await allDelivered();
  const [command, count] = [["bridge", "withdraw", "--force", "--chain", 1, "--token", token, "--amount", 501, ...flags], await portal.read("queueLength")];
  await assert.rejects(flotilla(...command), /nothing was posted/);
  assert.equal(await portal.read("queueLength"), count);
  const hopeful = await faultyNode(t, (method) => (method === "eth_call" ? "0x" : undefined), gatewayAt);
  await assert.rejects(flotilla(...command, "--gateway", hopeful), /transaction 0x\w+ reverted/);
  assert.equal(await rpc(1, "eth_getTransactionCount", address, "finalized"), "0x1");
});

test("a forced withdrawal is posted again if a reorg of Ethereum drops it", async (t) => {
  const { address, flags } = await fundedKey();
  /** @type {Promise<string> | undefined} */
  let forcing;
  await without(["relayer"], async () => {
    // So that the reorg does not undo the key's balance.
    await anvil("anvil_mine", 3);
    const [count, before] = [await portal.read("queueLength"), Number(await anvil("eth_blockNumber"))];
    let [isDropped, hasReceipt] = [false, false];
    const node = await faultyNode(t, async (method, params) => {
      if (!isDropped && method === "eth_getBlockByNumber" && params[0] === "finalized") return anvil(method, toHex(before - 1), false);
      if (method !== "eth_getTransactionReceipt") return undefined;
      const receipt = await anvil(method, ...params);
      hasReceipt ||= receipt !== null;
      return receipt;
    });
    forcing = flotilla("bridge", "withdraw", "--force", "--chain", 1, "--amount", 5, "--ethereum", node, ...flags);
    await eventually(() => hasReceipt);
    await anvil("anvil_reorg", Number(await anvil("eth_blockNumber")) - before + 1, []);
    isDropped = true;
    await eventually(async () => (await portal.read("queueLength")) > count);
  });
  assert.equal((await rpc(1, "eth_getTransactionReceipt", await forcing)).status, "0x1");
  assert.ok((await balance(1, COIN, address)) < parseEther("1"));
});

for (const hasRun of [true, false]) {
  test(`a forced withdrawal pays once if another transaction takes its post's nonce ${hasRun ? "after" : "before"} its exit has run`, async (t) => {
    const { account, address, flags } = await fundedKey();
    const rival = await account.signTransaction({ to: address, chainId: Number(await anvil("eth_chainId")), nonce: 0, gas: 21_000n, maxFeePerGas: 10n ** 11n });
    /** @type {Promise<unknown> | undefined} */
    let displaced;
    /** @param {Hex} exit */
    const displace = async (exit) => Promise.all([hasRun && rpc(1, "eth_sendRawTransaction", exit), anvil("eth_sendRawTransaction", rival)]);
    const node = await faultyNode(t, async (method, params) => {
      if (method !== "eth_sendRawTransaction") return undefined;
      const { nonce, data = "0x" } = parseTransaction(params[0]);
      if (nonce) return undefined;
      await (displaced ??= displace(decodeAbiParameters([{ type: "bytes" }], slice(data, 4))[0]));
      return keccak256(params[0]);
    });
    const hash = await flotilla("bridge", "withdraw", "--force", "--chain", 1, "--amount", 5, "--ethereum", node, ...flags);
    assert.equal((await eventually(() => rpc(1, "eth_getTransactionReceipt", hash))).status, "0x1");
    const nonces = [await rpc(1, "eth_getTransactionCount", address, "latest"), await anvil("eth_getTransactionCount", address, "latest")];
    assert.deepEqual(nonces, ["0x1", hasRun ? "0x1" : "0x2"]);
  });
}

test("a relayer pays a credit again if a restore has given up its payment", async (t) => {
  const to = (await connect(1, FAUCET).sendTransactionSync({ data: "0x60015ff3" })).contractAddress ?? assert.fail();
  const asked = call(bridge, "credits", await portal.read("queueLength")).data;
  // Until the restore, this gateway shows a history with other hashes, in which the credit is paid.
  let [isRestored, hasLooked] = [false, false];
  const gateway = await faultyNode(t, async (method, params) => {
    if (isRestored) return undefined;
    if (method === "flotilla_getSlot") return { ...(await rpc(1, method, ...params)), hash: toHex(1, { size: 32 }) };
    if (method !== "eth_call" || params[0].data !== asked) return undefined;
    hasLooked = true;
    return toHex(0, { size: 160 });
  }, gatewayAt);
  await without(["relayer"], async () => {}, ["--gateway", gateway]);
  await deposit(COIN, 8n, 1, to);
  await eventually(() => hasLooked);
  assert.equal(await balance(1, COIN, to), 0n);
  isRestored = true;
  await eventually(() => balance(1, COIN, to));
});
