// What strangers did to a chain before its dump, what attesters ask of an archive, and a network that dies while its exports are ahead of its archive.
// @ts-check

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { getCreate2Address, keccak256, pad } from "viem";
import { useOwnCluster } from "./tools/cluster.mjs";

const FACTORY = "0x4e59b44847b379578588920cA78FbF26c0B4956C";

const { FLOTILLA_SECOND_PORT: port, FLOTILLA_BINARY: binary = "" } = process.env;
if (port) {
  const contracts = (process.env.FLOTILLA_BRIDGE_CONTRACTS = join(import.meta.dirname, "../../contracts/bridge"));
  const [token, dir] = [pad("0x7070", { size: 20 }), mkdtempSync(join(tmpdir(), "flotilla-unarchived-"))];
  process.on("exit", () => rmSync(dir, { recursive: true }));
  const { bytecode } = JSON.parse(readFileSync(join(contracts, "out/Wrapped.json"), "utf8"));
  // It follows the constructor's RETURN and INVALID.
  const code = /** @type {const} */ (`0x${bytecode.slice(bytecode.indexOf("f3fe") + 4)}`);
  const deployed = { [getCreate2Address({ from: FACTORY, salt: pad(token), bytecode })]: { nonce: "0x1", code } };
  const size = ["--chains", "2", "--chain-nodes", "2", "--slot-ms", "250", "--gateways", "1"];

  /** What `up` says of an import of these accounts. @param {string} name @param {object} accounts */
  function refusal(name, accounts) {
    const [dump, state] = [join(dir, `${name}.json`), `file://${join(dir, `${name}-state`)}`];
    writeFileSync(dump, JSON.stringify(accounts));
    execFileSync(binary, ["import", dump, "--chain", "2", "--block", "5", "--to", state]);
    return spawnSync(binary, ["up", "--bridge", "--dir", join(dir, name), "--port", `${port}`, "--state", state, ...size], { encoding: "utf8", timeout: 60_000 }).stderr;
  }
  const [ofToken, ofFactory] = [refusal("token", deployed), refusal("factory", { [FACTORY]: { balance: "0x1" } })];

  const [alloc, archive, exports] = ["token.json", "archive", "public"].map((name) => join(dir, name));
  mkdirSync(archive);
  await useOwnCluster("--bridge", "--alloc", `2=${alloc}`, "--archive", `file://${archive}`, "--exports", `file://${exports}`, ...size);
  const { testUnarchived } = await import("./bridge/unarchived.mjs");
  test("no bridge starts on an import that has a wrapped token", () => assert.match(ofToken, new RegExp(`--without each account whose codeHash is ${keccak256(code)}`)));
  test("or coin in place of the CREATE2 factory", () => assert.match(ofFactory, /no token could be deposited/));
  testUnarchived({ token, archive, exports });
}
