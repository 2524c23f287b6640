// Compiles contracts/tidewater and contracts/genesis, each into its compiled.json, which the flotilla binary embeds.
// That of contracts/makers is the artifact of its one contract, for a workload.
// With --check it writes nothing, and exits 1 if one is stale. Run `npm ci` in tests/ first.
// @ts-check

import { readFileSync, readdirSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";

/** @typedef {{ abi: unknown[], evm: Record<string, { object: string }> }} Contract */
/** @typedef {{ severity: string, formattedMessage: string }} Diagnostic */
/** @typedef {{ errors?: Diagnostic[], contracts: Record<string, Record<string, Contract>> }} Output */

/** @type {{ compile(input: string): string }} */
const solc = createRequire(new URL("../tests/package.json", import.meta.url))("solc");
/** Those in genesis have no constructors, so their code is kept as it runs. */
const FOLDERS = { tidewater: "bytecode", genesis: "deployedBytecode", makers: "bytecode" };

/** @param {URL} file @returns {string} */
const read = (file) => readFileSync(file, "utf8").replaceAll("\r\n", "\n");

/** @param {string} folder @param {string} kind @returns {Output} */
function compile(folder, kind) {
  const names = readdirSync(new URL(folder, import.meta.url)).filter((name) => name.endsWith(".sol"));
  const paths = ["IChains.sol", ...names.sort().map((name) => `${folder}/${name}`)];
  const sources = Object.fromEntries(paths.map((path) => [path, { content: read(new URL(path, import.meta.url)) }]));
  const settings = {
    evmVersion: "cancun",
    viaIR: true,
    optimizer: { enabled: true, runs: 10_000 },
    // Without metadata, editing a comment leaves the bytecode, and so every genesis, as it was.
    metadata: { appendCBOR: false },
    outputSelection: { "*": { "*": ["abi", `evm.${kind}.object`] } },
  };
  return JSON.parse(solc.compile(JSON.stringify({ language: "Solidity", sources, settings })));
}

/** One line for each deployable contract. @param {Output} output @param {string} kind @returns {string} */
function render(output, kind) {
  const lines = Object.values(output.contracts)
    .flatMap((file) => Object.entries(file))
    .filter(([, { evm }]) => evm[kind].object !== "")
    .map(([name, { abi, evm }]) => `"${name}": ${JSON.stringify({ bytecode: `0x${evm[kind].object}`, abi })}`);
  return `{\n${lines.sort().join(",\n")}\n}\n`;
}

for (const [folder, kind] of Object.entries(FOLDERS)) {
  const [output, target] = [compile(folder, kind), new URL(`${folder}/compiled.json`, import.meta.url)];
  if (output.errors?.length) {
    for (const { formattedMessage } of output.errors) console.error(formattedMessage);
    process.exit(1);
  }
  const all = render(output, kind);
  const text = folder === "makers" ? `${JSON.stringify(Object.values(JSON.parse(all))[0])}\n` : all;
  if (!process.argv.includes("--check")) {
    writeFileSync(target, text);
  } else if (read(target) !== text) {
    console.error(`contracts/${folder}/compiled.json is stale: run \`node contracts/build.mjs\``);
    process.exit(1);
  }
}
