// What the examples share. A Flotilla chain is an ordinary viem chain; only `declare` and `run` are new.

import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { fileURLToPath } from "node:url";
import {
  concat,
  createPublicClient,
  createWalletClient,
  defineChain,
  encodeDeployData,
  encodeFunctionData,
  getContractAddress,
  http,
  parseAbi,
  publicActions,
  toHex,
} from "viem";
import { mnemonicToAccount } from "viem/accounts";

/** @import { Abi, AccessList, Address, Hex, TransactionReceipt } from "viem" */
/** @typedef {{ abi: Abi, bytecode: Hex }} Artifact */
/** @typedef {ReturnType<typeof connect>} Client */
/** @typedef {{ client: Client, abi: Abi, address: Address }} Contract */
/** @typedef {{ to?: Address, data: Hex, value?: bigint, gas?: bigint, accessList?: AccessList }} Request */
/** @typedef {{ chainId: bigint, to: Address, value: bigint, data: Hex }} Leg */

export const SYSTEM = "0x000000000000000000000000000000000000f107";
const CREATE2_FACTORY = "0x4e59b44847b379578588920cA78FbF26c0B4956C";

const require = createRequire(import.meta.url);
const gateway = (process.argv[2] ?? "http://127.0.0.1:8545").replace(/\/$/, "");
/** Each network has its own ids. Chain n has this plus n. */
const chainIdBase = (await createPublicClient({ transport: http(`${gateway}/chain/1`) }).getChainId()) - 1;

/** One of the ten accounts that `flotilla up` funds on every chain. @param {number} addressIndex */
export const devAccount = (addressIndex) => mnemonicToAccount(`${"test ".repeat(11)}junk`, { addressIndex });

/** A client for chain `number`. @param {number} number @param {ReturnType<typeof devAccount>} account */
export function connect(number, account) {
  const chain = defineChain({
    id: chainIdBase + number,
    name: `Flotilla ${number}`,
    nativeCurrency: { name: "Coin", symbol: "COIN", decimals: 18 },
    rpcUrls: { default: { http: [`${gateway}/chain/${number}`] } },
  });
  return createWalletClient({ account, chain, transport: http() }).extend(publicActions);
}

/** @param {Client} client */
export const chainId = (client) => BigInt(client.chain.id);

/** The access list that lets a transaction touch these chains. @param {Client[]} chains @returns {AccessList} */
export const declare = (...chains) => [
  { address: SYSTEM, storageKeys: chains.map(({ chain }) => toHex(chain.id, { size: 32 })) },
];

/** A request that makes each call as the signer, all or none. @param {Leg[]} legs @returns {Request} */
export function run(...legs) {
  const abi = parseAbi(["function run((uint256 chainId, address to, uint256 value, bytes data)[] legs)"]);
  return { to: SYSTEM, data: encodeFunctionData({ abi, args: [legs] }) };
}

/** @param {Contract} contract @param {string} functionName @param {unknown[]} args */
export const call = ({ abi, address }, functionName, args = []) => ({
  to: address,
  data: encodeFunctionData({ abi, functionName, args }),
});

/** @param {Contract} contract @param {string} functionName @param {unknown[]} args @returns {Leg} */
export const leg = (contract, functionName, args = [], value = 0n) => ({
  chainId: chainId(contract.client),
  value,
  ...call(contract, functionName, args),
});

/** Calls a view function that returns a number. @param {Contract} contract @param {string} functionName @param {unknown[]} args */
export const read = async ({ client, abi, address }, functionName, args = []) =>
  /** @type {bigint} */ (await client.readContract({ abi, address, functionName, args }));

/** Sends a transaction and gives its receipt. Throws if it reverts. @param {Client} client @param {Request} request */
export const send = (client, request) => client.sendTransactionSync({ ...request, throwOnReceiptRevert: true });

/** @param {Client} client @param {Artifact} artifact @param {unknown[]} args @returns {Promise<Contract>} */
export async function deploy(client, { abi, bytecode }, args = [], value = 0n) {
  const receipt = await send(client, { data: encodeDeployData({ abi, bytecode, args }), value });
  return { client, abi, address: /** @type {Address} */ (receipt.contractAddress) };
}

/**
 * Deploys through the CREATE2 factory, so the same arguments and salt give the same address on every chain.
 * @param {Client} client @param {Artifact} artifact @param {unknown[]} args @param {Hex} salt
 * @returns {Promise<Contract>}
 */
export async function deployTwin(client, { abi, bytecode }, args, salt) {
  const initCode = encodeDeployData({ abi, bytecode, args });
  await send(client, { to: CREATE2_FACTORY, data: concat([salt, initCode]) });
  return { client, abi, address: getContractAddress({ opcode: "CREATE2", from: CREATE2_FACTORY, salt, bytecode: initCode }) };
}

/**
 * @typedef {{ fromChain: Hex, toChain: Hex, to: Address, value: Hex, success: boolean, undone: boolean,
 *   reads: unknown[], writes: unknown[] }} JournalItem
 * @param {Client} client @param {TransactionReceipt} receipt @returns {Promise<JournalItem[]>}
 */
export const journal = (client, { transactionHash }) =>
  client.transport.request({ method: "flotilla_getJournal", params: [transactionHash] });

/** @param {Client} client @param {TransactionReceipt} receipt */
export async function printJournal(client, receipt) {
  for (const { fromChain, toChain, to, value, writes, success, undone } of await journal(client, receipt)) {
    const outcome = undone ? "undone" : success ? "succeeded" : "failed";
    console.log(`  ${Number(fromChain)} -> ${Number(toChain)} ${to}: ${BigInt(value)} wei, ${writes.length} writes, ${outcome}`);
  }
}

/** The contracts of a Solidity file, by name. @param {URL} file @returns {Record<string, Artifact>} */
export function compile(file) {
  const path = fileURLToPath(file);
  const source = (/** @type {string} */ path) => readFileSync(path, "utf8");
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
