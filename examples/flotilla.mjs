// What the examples share besides the package: development accounts, and compiling and deploying.

import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { fileURLToPath } from "node:url";
import { getJournal, getNetwork, send } from "@flotilla/sdk";
import { concat, createPublicClient, createWalletClient, encodeDeployData, getContractAddress, http, publicActions } from "viem";
import { mnemonicToAccount } from "viem/accounts";

/** @import { Abi, Address, Hex, TransactionReceipt } from "viem" */
/** @typedef {{ abi: Abi, bytecode: Hex }} Artifact */
/** @typedef {ReturnType<typeof connect>} Client */
/** @typedef {{ chainId: number, abi: Abi, address: Address }} Contract */

const CREATE2_FACTORY = "0x4e59b44847b379578588920cA78FbF26c0B4956C";
/** The package's `contracts` folder is copied from here when it is packed. */
const REPOSITORY = fileURLToPath(new URL("..", import.meta.url));

const require = createRequire(import.meta.url);
const network = await getNetwork(process.argv[2] ?? "http://127.0.0.1:8545");

/** One of the ten accounts that `flotilla up` funds on every chain. @param {number} addressIndex */
export const devAccount = (addressIndex) => mnemonicToAccount(`${"test ".repeat(11)}junk`, { addressIndex });

/** A client for chain `number`. @param {number} number @param {ReturnType<typeof devAccount>} account */
export const connect = (number, account) =>
  createWalletClient({ account, chain: network.chain(number), transport: http() }).extend(publicActions);

/**
 * Calls a view function.
 * @param {Contract} contract @param {string} functionName @param {unknown[]} args @param {"latest" | "finalized"} blockTag
 * @returns {Promise<any>}
 */
export function read({ chainId, ...contract }, functionName, args = [], blockTag = "latest") {
  const client = createPublicClient({ chain: network.chains.find(({ id }) => id === chainId), transport: http() });
  return client.readContract({ ...contract, functionName, args, blockTag });
}

/** @param {Client} client @param {Artifact} artifact @param {unknown[]} args @returns {Promise<Contract>} */
export async function deploy(client, { abi, bytecode }, args = [], value = 0n) {
  const receipt = await send(client, { data: encodeDeployData({ abi, bytecode, args }), value });
  return { chainId: client.chain.id, abi, address: /** @type {Address} */ (receipt.contractAddress) };
}

/**
 * Deploys through the CREATE2 factory, so the same arguments and salt give the same address on every chain.
 * @param {Client} client @param {Artifact} artifact @param {unknown[]} args @param {Hex} salt
 * @returns {Promise<Contract>}
 */
export async function deployTwin(client, { abi, bytecode }, args, salt) {
  const initCode = encodeDeployData({ abi, bytecode, args });
  await send(client, { to: CREATE2_FACTORY, data: concat([salt, initCode]) });
  return { chainId: client.chain.id, abi, address: getContractAddress({ opcode: "CREATE2", from: CREATE2_FACTORY, salt, bytecode: initCode }) };
}

/** @param {Client} client @param {TransactionReceipt} receipt */
export async function printJournal(client, receipt) {
  const crossings = await getJournal(client, { hash: receipt.transactionHash });
  for (const { fromChain, toChain, to, value, writes, success, undone } of crossings ?? []) {
    const outcome = undone ? "undone" : success ? "succeeded" : "failed";
    console.log(`  ${fromChain} -> ${toChain} ${to}: ${value} wei, ${writes.length} writes, ${outcome}`);
  }
}

/** The contracts of a Solidity file, by name. @param {URL} file @returns {Record<string, Artifact>} */
export function compile(file) {
  const path = fileURLToPath(file);
  const source = (/** @type {string} */ path) => readFileSync(path.replace(/^@flotilla\/sdk\//, REPOSITORY), "utf8");
  const settings = { optimizer: { enabled: true }, outputSelection: { "*": { "*": ["abi", "evm.bytecode.object"] } } };
  const input = JSON.stringify({ language: "Solidity", sources: { [path]: { content: source(path) } }, settings });
  /**
   * @type {{ errors?: { severity: string, formattedMessage: string }[],
   *   contracts: Record<string, Record<string, { abi: Abi, evm: { bytecode: { object: string } } }>> }}
   */
  const output = JSON.parse(require("solc").compile(input, { import: (/** @type {string} */ path) => ({ contents: source(path) }) }));
  const errors = output.errors?.filter(({ severity }) => severity === "error") ?? [];
  if (errors.length > 0) throw new Error(errors.map(({ formattedMessage }) => formattedMessage).join("\n"));
  const contracts = Object.entries(output.contracts[path]);
  return Object.fromEntries(contracts.map(([name, { abi, evm }]) => [name, { abi, bytecode: `0x${evm.bytecode.object}` }]));
}
