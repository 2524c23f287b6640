// @ts-check

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { cpSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { binary } from "../foundry.mjs";
import { calldata, httpUrl, newUser, rpc } from "../support.mjs";

/** Deploys with CREATE and CREATE2. @param {import("node:test").TestContext} t @param {string[]} options */
export async function runScript(t, ...options) {
  const project = mkdtempSync(join(tmpdir(), "flotilla-forge-"));
  t.after(() => rmSync(project, { recursive: true }));
  cpSync(join(import.meta.dirname, "../contracts"), join(project, "src"), { recursive: true });
  const solc = JSON.stringify(join(import.meta.dirname, "../solc.mjs"));
  writeFileSync(join(project, "foundry.toml"), `[profile.default]\nsolc = ${solc}\noffline = true\n`);
  const { key } = await newUser(3);

  const script = ["script", "src/Deploy.s.sol", "--sig", "run(bytes32)", key, "--rpc-url", httpUrl(3), ...options, "--private-key", key, "--broadcast"];
  const { stdout: output } = await promisify(execFile)(binary("forge"), script, { cwd: project });

  assert.match(output, /ONCHAIN EXECUTION COMPLETE & SUCCESSFUL/);
  for (const name of ["plain", "salted"]) {
    const contract = output.match(new RegExp(`${name}: contract Counter (0x\\w+)`))?.[1] ?? assert.fail(output);
    assert.equal(Number(await rpc(3, "eth_call", { to: contract, data: calldata("count") })), 10);
  }
}
