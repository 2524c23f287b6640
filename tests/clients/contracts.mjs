// Deploying and calling contracts on several chains.
// @ts-check

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { createRequire } from "node:module";
import { concat, encodeDeployData, encodeErrorResult, encodeFunctionData, getContractAddress, toHex } from "viem";
import { FAUCET, SYSTEM, chainId, compileFile, connect } from "./support.mjs";

/** @import { Abi, Hex } from "viem" */
/** @import { Artifact } from "./support.mjs" */
/** @typedef {{ abi: Abi, address: Hex }} Contract */
/** @typedef {{ to: Hex, data?: Hex, value?: bigint }} Call */

export const FACTORY = "0x4e59b44847b379578588920cA78FbF26c0B4956C";
/** The address of coin logs. */
export const COIN_LOGGER = "0xfffffffffffffffffffffffffffffffffffffffe";
/** @type {Contract} */
export const system = { address: SYSTEM, abi: compileFile("../../contracts/IChains.sol").IChains.abi };

/** A package's own build, unmodified. @param {string} path @returns {Artifact} */
export const packaged = (path) => createRequire(import.meta.url)(`./node_modules/${path}.json`);

/** @param {number[]} chains */
export const chainIds = (...chains) => chains.map((chain) => BigInt(chainId(chain)));

/** The access list that declares these chains. @param {number[]} chains @returns {import("viem").AccessList} */
export const declaring = (...chains) => [{ address: SYSTEM, storageKeys: chainIds(...chains).map((id) => toHex(id, { size: 32 })) }];

/** @param {Contract} contract @param {string} functionName @param {unknown[]} args */
export const call = ({ abi, address }, functionName, ...args) => ({ to: address, data: encodeFunctionData({ abi, functionName, args }) });

/** @param {number} chain @param {Call} call */
export const leg = (chain, { to, data = "0x", value = 0n }) => ({ chainId: BigInt(chainId(chain)), to, value, data });

/** @param {{ abi: Abi }} contract @param {string} errorName @param {unknown[]} args */
export const revertData = ({ abi }, errorName, ...args) => encodeErrorResult({ abi, errorName, args });

/** @param {number} chain @param {Contract} contract @param {string} functionName @param {unknown[]} args @returns {Promise<any>} */
export const read = (chain, { abi, address }, functionName, ...args) => connect(chain, FAUCET).readContract({ abi, address, functionName, args });

/** Sends as the faucet, and throws if that reverts. @param {number} chain @param {Call & { accessList?: import("viem").AccessList }} request */
export const send = (chain, request) => connect(chain, FAUCET).sendTransactionSync({ ...request, throwOnReceiptRevert: true });

/** @param {number[]} chains @param {Hex} address */
export const balances = (chains, address) => Promise.all(chains.map((chain) => connect(chain, FAUCET).getBalance({ address })));

/** The factory's call that deploys a contract, and where. @param {Artifact} artifact @param {unknown[]} args */
export function twin({ abi, bytecode }, args = [], salt = toHex(randomBytes(32))) {
  const initCode = encodeDeployData({ abi, bytecode, args });
  const address = getContractAddress({ opcode: "CREATE2", from: FACTORY, salt, bytecode: initCode });
  return { abi, address, creation: /** @type {Call} */ ({ to: FACTORY, data: concat([salt, initCode]) }) };
}

/** At one address on all of `chains`. @param {number[]} chains @param {Artifact} artifact @param {unknown[]} args */
export async function deploy(chains, artifact, args = []) {
  const contract = twin(artifact, args);
  await Promise.all(chains.map((chain) => send(chain, contract.creation)));
  return contract;
}

/** Sends a transaction that must revert, and gives its revert data. @param {number} chain @param {Parameters<typeof send>[1]} request */
export async function reverted(chain, request) {
  const client = connect(chain, FAUCET);
  const { status, transactionHash } = await client.sendTransactionSync({ ...request, gas: 2_000_000n, throwOnReceiptRevert: false });
  assert.equal(status, "reverted");
  /** @type {{ output?: Hex }} */
  const trace = await client.transport.request({ method: "debug_traceTransaction", params: [transactionHash, { tracer: "callTracer" }] });
  return trace.output ?? "0x";
}
