// A network that `up` makes on a machine with Foundry.
// @ts-check

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { binary } from "./foundry.mjs";
import { useOwnCluster } from "./tools/cluster.mjs";

process.env.PATH = [join(import.meta.dirname, "node_modules/.bin"), process.env.PATH].join(delimiter);
await useOwnCluster("--chains", "3", "--chain-nodes", "2", "--gateways", "3", "--slot-ms", "1500");
const { runScript } = await import("./tools/forge-script.mjs");
const { newUser, reached, rpc } = await import("./support.mjs");
const { skip, urlAt } = await import("./tools/operator.mjs");

const run = promisify(execFile);

test("forge script makes a salted creation with no option", { skip: !process.env.FLOTILLA_BINARY && "no binary was given" }, async (t) => {
  await runScript(t);
});

test("forge script sees a payment whose block was still open, on both kinds of gateway", { skip }, async (t) => {
  const cwd = mkdtempSync(join(tmpdir(), "flotilla-forge-"));
  t.after(() => rmSync(cwd, { recursive: true }));
  writeFileSync(join(cwd, "foundry.toml"), `[profile.default]\nsolc = ${JSON.stringify(join(import.meta.dirname, "solc.mjs"))}\noffline = true\n`);
  writeFileSync(join(cwd, "Look.s.sol"), "pragma solidity ^0.8.20; contract Look { function run(address at) external view returns (uint256 held) { return at.balance; } }");
  await run(binary("forge"), ["build", "Look.s.sol"], { cwd });
  // A seal may fall between the two steps, and hide the bug once.
  for (const gateway of [0, 2, 0, 2, 0, 2]) {
    await reached("latest", BigInt(await rpc(1, "eth_blockNumber")) + 1n);
    const { address } = await newUser(1);
    const { stdout } = await run(binary("forge"), ["script", "Look.s.sol", "--sig", "run(address)", address, "--rpc-url", urlAt(gateway, 1)], { cwd });
    assert.match(stdout, /held: uint256 [1-9]/);
  }
});

test("cast send waits for its confirmations", { skip }, async () => {
  const { key, address } = await newUser(1);
  const { stdout } = await run(binary("cast"), ["send", address, "--confirmations", "4", "--json", "--rpc-url", urlAt(2, 1), "--private-key", key]);
  const { status, blockNumber } = JSON.parse(stdout);
  assert.equal(status, "0x1");
  assert.ok((await rpc(1, "eth_blockNumber")) - blockNumber + 1 >= 4);
});
