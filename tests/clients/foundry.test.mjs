// @ts-check

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { concat, size, toHex } from "viem";
import { FACTORY, call, leg, system } from "./contracts.mjs";
import { binary, startAnvil } from "./foundry.mjs";
import { known } from "./known.mjs";
import { Counter, ask, chainId, eventually, httpUrl, newUser, reached } from "./support.mjs";
import { runScript } from "./tools/forge-script.mjs";

/** @param {string[]} args */
async function cast(...args) {
  const env = { ...process.env, ETH_RPC_URL: httpUrl(3), ETH_POLL_INTERVAL: "1" };
  return (await promisify(execFile)(binary("cast"), args, { env })).stdout.trim();
}

test("cast deploys, estimates, sends, calls and reads", async () => {
  const { key, address } = await newUser(3);
  /** @param {string[]} args */
  const send = async (...args) => JSON.parse(await cast("send", "--json", "--private-key", key, ...args));
  const { contractAddress: counter } = await send("--create", Counter.bytecode);

  const estimate = Number(await cast("estimate", "--from", address, counter, "add(uint256)", "6"));
  const receipt = await send(counter, "add(uint256)", "6");
  await send("--sync", counter, "add(uint256)", "1");

  assert.ok(receipt.status === "0x1" && estimate >= Number(receipt.gasUsed));
  assert.equal(await cast("call", counter, "count()(uint256)"), "7");
  assert.deepEqual([await cast("chain-id"), await cast("nonce", address)], [String(chainId(3)), "3"]);
  assert.equal(Number(await cast("storage", counter, "0")), 7);
  assert.equal(await cast("tx", receipt.transactionHash, "from"), address);
  assert.ok(Number(await cast("block", "pending", "--field", "number")) >= Number(receipt.blockNumber));
  const slot = String(Number(receipt.blockNumber));
  assert.equal(await cast("block", slot, "--field", "hash"), receipt.blockHash);
  const logs = JSON.parse(await cast("logs", "--json", "--from-block", slot, "--address", counter, "Touched()"));
  assert.equal(logs[0].transactionHash, receipt.transactionHash);
  await assert.rejects(cast("call", counter, "add(uint256)", "13"), /unlucky/);
});

known("N305", "cast run replays a plain transfer that follows a transaction from another chain", async () => {
  const [far, near] = [await newUser(1), await newUser(3)];
  const payment = { to: near.address, value: 1n, gas: 300_000n };
  const transfer = await eventually(async () => {
    const guest = await far.client.sendTransactionSync({ ...call(system, "run", [leg(3, { to: near.address })]), gas: 300_000n });
    const own = await near.client.sendTransactionSync(payment);
    return own.blockNumber === guest.blockNumber ? own : undefined;
  });
  await reached("latest", transfer.blockNumber);
  await cast("run", transfer.transactionHash).catch((error) => {
    assert.fail(error.stderr.includes("exceeds the gas limit (0)") ? "N305: the other one is replayed with no gas" : error.stderr);
  });
});

test("forge script simulates and broadcasts, with CREATE and CREATE2, on a network that lacks its factory", async (t) => {
  // Forge insists on the exact bytes of its own CREATE2 factory, so deploy a copy of anvil's.
  const anvil = await startAnvil();
  t.after(anvil.stop);
  /** @type {import("viem").Hex} */
  const factory = (await ask(anvil.url, "eth_getCode", FACTORY, "latest")).result;
  const returnWhatFollows = concat(["0x60", toHex(size(factory)), "0x8060095f395ff3"]);
  const { contractAddress } = await (await newUser(3)).client.sendTransactionSync({ data: concat([returnWhatFollows, factory]) });
  await runScript(t, "--create2-deployer", `${contractAddress}`);
});
