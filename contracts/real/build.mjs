// Writes the artifacts that workloads/real needs into out/. Run `npm ci` in this folder first.
// Bytecode that a package ships is copied as it is. The rest is compiled from unmodified sources.
// @ts-check

import { mkdirSync, readFileSync, readdirSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";

/** @typedef {{ abi: unknown[], evm: { bytecode: { object: string } } }} Contract */
/** @typedef {{ severity: string, formattedMessage: string }} Diagnostic */
/** @typedef {{ errors?: Diagnostic[], contracts: Record<string, Record<string, Contract>> }} Output */
/** @typedef {{ compile(input: string, callbacks: { import(path: string): { contents: string } }): string }} Solc */

const require = createRequire(import.meta.url);
const out = new URL("out/", import.meta.url);

/** @param {string} path @returns {string} */
const read = (path) => readFileSync(new URL(path, import.meta.url), "utf8");
/** @param {string} path @returns {string} */
const packaged = (path) => read(`node_modules/${path}`);
/** @param {string} name @param {string} json */
const save = (name, json) => writeFileSync(new URL(`${name}.json`, out), json);

/** @param {Solc} solc @param {Record<string, string>} files by name @param {object} settings */
function compile(solc, files, settings) {
  const names = Object.keys(files);
  const sources = Object.fromEntries(names.map((name) => [name, { content: files[name] }]));
  const outputSelection = Object.fromEntries(names.map((name) => [name, { "*": ["abi", "evm.bytecode.object"] }]));
  const input = JSON.stringify({ language: "Solidity", sources, settings: { ...settings, outputSelection } });
  /** @type {Output} */
  const output = JSON.parse(solc.compile(input, { import: (path) => ({ contents: packaged(path) }) }));
  const errors = (output.errors ?? []).filter(({ severity }) => severity === "error");
  if (errors.length > 0) throw new Error(errors.map(({ formattedMessage }) => formattedMessage).join("\n"));
  for (const [name, { abi, evm }] of Object.values(output.contracts).flatMap(Object.entries)) {
    save(name, JSON.stringify({ abi, bytecode: `0x${evm.bytecode.object}` }));
  }
}

/** Permit2 ships only as the code that is deployed on Ethereum, so this puts a constructor before it. */
function permit2() {
  const code = packaged("@uniswap/v4-periphery/lib/permit2/test/utils/DeployPermit2.sol").split('hex"')[1].split('"')[0];
  const { abi } = JSON.parse(packaged("@uniswap/v4-periphery/foundry-out/IAllowanceTransfer.sol/IAllowanceTransfer.default.json"));
  // PUSH2 length, DUP1, PUSH1 10, PUSH0, CODECOPY, PUSH0, RETURN
  const constructor = `61${(code.length / 2).toString(16).padStart(4, "0")}80600a5f395ff3`;
  save("Permit2", JSON.stringify({ abi, bytecode: `0x${constructor}${code}` }));
}

mkdirSync(out, { recursive: true });
const own = readdirSync(new URL(".", import.meta.url)).filter((name) => name.endsWith(".sol"));
compile(require("solc"), Object.fromEntries(own.map((name) => [name, read(name)])), {
  evmVersion: "cancun",
  optimizer: { enabled: true, runs: 10_000 },
});
// Morpho Blue pins its compiler.
const morpho = ["Morpho", "mocks/IrmMock", "mocks/OracleMock"].map((name) => `@morpho-org/morpho-blue/src/${name}.sol`);
compile(require("solc-0.8.19"), Object.fromEntries(morpho.map((path) => [path, packaged(path)])), {
  evmVersion: "paris",
  viaIR: true,
  optimizer: { enabled: true, runs: 999_999 },
});
permit2();
for (const [name, folder] of Object.entries({
  EntryPoint: "@account-abstraction/contracts/artifacts",
  PoolManager: "@uniswap/v4-core/out/PoolManager.sol",
  PoolModifyLiquidityTest: "@uniswap/v4-core/out/PoolModifyLiquidityTest.sol",
  UniversalRouter: "@uniswap/universal-router/artifacts/contracts/UniversalRouter.sol",
})) {
  save(name, packaged(`${folder}/${name}.json`));
}
