// Compiles contracts/tidewater into compiled.json, which the flotilla binary embeds.
// With --check it writes nothing, and exits 1 if that file is stale. Run `npm ci` in tests/ first.
// @ts-check

import { readFileSync, readdirSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";

/** @typedef {{ abi: unknown[], evm: { bytecode: { object: string } } }} Contract */
/** @typedef {{ severity: string, formattedMessage: string }} Diagnostic */
/** @typedef {{ errors?: Diagnostic[], contracts: Record<string, Record<string, Contract>> }} Output */

/** @type {{ compile(input: string): string }} */
const solc = createRequire(new URL("../tests/package.json", import.meta.url))("solc");
const target = new URL("tidewater/compiled.json", import.meta.url);

/** @param {URL} file @returns {string} */
const read = (file) => readFileSync(file, "utf8").replaceAll("\r\n", "\n");

/** @returns {Output} */
function compile() {
  const names = readdirSync(new URL("tidewater", import.meta.url)).filter((name) => name.endsWith(".sol"));
  const paths = ["IChains.sol", ...names.sort().map((name) => `tidewater/${name}`)];
  const sources = Object.fromEntries(paths.map((path) => [path, { content: read(new URL(path, import.meta.url)) }]));
  const settings = {
    evmVersion: "cancun",
    viaIR: true,
    optimizer: { enabled: true, runs: 10_000 },
    // Without metadata, editing a comment leaves the bytecode, and so every genesis, as it was.
    metadata: { appendCBOR: false },
    outputSelection: { "*": { "*": ["abi", "evm.bytecode.object"] } },
  };
  return JSON.parse(solc.compile(JSON.stringify({ language: "Solidity", sources, settings })));
}

/** One line for each deployable contract. @param {Output} output @returns {string} */
function render(output) {
  const lines = Object.values(output.contracts)
    .flatMap((file) => Object.entries(file))
    .filter(([, { evm }]) => evm.bytecode.object !== "")
    .map(([name, { abi, evm }]) => `"${name}": ${JSON.stringify({ bytecode: `0x${evm.bytecode.object}`, abi })}`);
  return `{\n${lines.sort().join(",\n")}\n}\n`;
}

const output = compile();
if (output.errors?.length) {
  for (const { formattedMessage } of output.errors) console.error(formattedMessage);
  process.exit(1);
}
if (!process.argv.includes("--check")) {
  writeFileSync(target, render(output));
} else if (read(target) !== render(output)) {
  console.error("contracts/tidewater/compiled.json is stale: run `node contracts/build.mjs`");
  process.exit(1);
}
