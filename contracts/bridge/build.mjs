// Fills out/ for `flotilla bridge deploy` and `flotilla up --bridge`. `npm ci` in this folder runs it.
// @ts-check

import { mkdirSync, readFileSync, readdirSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import solc from "solc";

/** @typedef {{ abi: unknown[], evm: { bytecode: { object: string } } }} Contract */
/** @typedef {{ errors?: { severity: string, formattedMessage: string }[], contracts: Record<string, Record<string, Contract>> }} Output */

/** As in bridge.json. */
const VERSION = 3;
const NAMES = ["Portal", "Bridge", "Wrapped"];
const [out, packages] = ["out", "node_modules"].map((name) => join(import.meta.dirname, name));

/** @param {string} path */
const read = (path) => readFileSync(join(path.startsWith("@") ? packages : join(import.meta.dirname, ".."), path), "utf8");
/** @template T @param {(path: string) => T} value */
const byPath = (value) => Object.fromEntries(NAMES.map((name) => `bridge/${name}.sol`).map((path) => [path, value(path)]));

const settings = {
  evmVersion: "cancun",
  // More runs would take the portal past the 24,576 bytes that Ethereum allows.
  optimizer: { enabled: true, runs: 200 },
  // A wrapped token's address depends on its code, which a comment must not change.
  metadata: { appendCBOR: false },
  outputSelection: byPath(() => ({ "*": ["abi", "evm.bytecode.object"] })),
};
const input = JSON.stringify({ language: "Solidity", sources: byPath((path) => ({ content: read(path) })), settings });
/** @type {Output} */
const { errors = [], contracts } = JSON.parse(solc.compile(input, { import: (/** @type {string} */ path) => ({ contents: read(path) }) }));
if (errors.some(({ severity }) => severity === "error")) throw new Error(errors.map(({ formattedMessage }) => formattedMessage).join("\n"));

rmSync(out, { recursive: true, force: true });
mkdirSync(out);
for (const name of NAMES) {
  const { abi, evm } = contracts[`bridge/${name}.sol`][name];
  writeFileSync(join(out, `${name}.json`), JSON.stringify({ version: VERSION, abi, bytecode: `0x${evm.bytecode.object}` }));
}
// The program itself, without the package's launcher.
const native = readdirSync(join(packages, "@foundry-rs")).find((name) => name.startsWith("anvil-"));
symlinkSync(`../node_modules/@foundry-rs/${native}/bin/anvil`, join(out, "anvil"));
