// @ts-check

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { cpSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { concat, size, toHex } from "viem";
import { call, leg, system } from "./contracts.mjs";
import { binary, startAnvil } from "./foundry.mjs";
import { known } from "./known.mjs";
import { Counter, ask, chainId, eventually, httpUrl, newUser, reached } from "./support.mjs";

const FACTORY = "0x4e59b44847b379578588920cA78FbF26c0B4956C";

/** @param {string} tool @param {string[]} args @param {string} [cwd] */
async function foundry(tool, args, cwd) {
  const env = { ...process.env, ETH_RPC_URL: httpUrl(3), ETH_POLL_INTERVAL: "1" };
  const { stdout } = await promisify(execFile)(binary(tool), args, { cwd, env });
  return stdout.trim();
}

/** @param {string[]} args */
const cast = (...args) => foundry("cast", args);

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

test("forge script simulates and broadcasts, with CREATE and CREATE2", async (t) => {
  const project = mkdtempSync(join(tmpdir(), "flotilla-forge-"));
  t.after(() => rmSync(project, { recursive: true }));
  cpSync(join(import.meta.dirname, "contracts"), join(project, "src"), { recursive: true });
  const solc = JSON.stringify(join(import.meta.dirname, "solc.mjs"));
  writeFileSync(join(project, "foundry.toml"), `[profile.default]\nsolc = ${solc}\noffline = true\n`);
  const { key, client } = await newUser(3);
  // Forge insists on the exact bytes of its own CREATE2 factory, so deploy a copy of anvil's.
  const anvil = await startAnvil();
  t.after(anvil.stop);
  /** @type {import("viem").Hex} */
  const factory = (await ask(anvil.url, "eth_getCode", FACTORY, "latest")).result;
  const returnWhatFollows = concat(["0x60", toHex(size(factory)), "0x8060095f395ff3"]);
  const { contractAddress, blockNumber } = await client.sendTransactionSync({ data: concat([returnWhatFollows, factory]) });
  // Forge simulates on the newest sealed block.
  await reached("latest", blockNumber);

  const script = ["script", "src/Deploy.s.sol", "--sig", "run(bytes32)", key, "--rpc-url", httpUrl(3)];
  const output = await foundry("forge", [...script, "--create2-deployer", `${contractAddress}`, "--private-key", key, "--broadcast"], project);

  assert.match(output, /ONCHAIN EXECUTION COMPLETE & SUCCESSFUL/);
  for (const name of ["plain", "salted"]) {
    const address = output.match(new RegExp(`${name}: contract Counter (0x\\w+)`))?.[1] ?? assert.fail(output);
    assert.equal(await cast("call", address, "count()(uint256)"), "10");
  }
});
