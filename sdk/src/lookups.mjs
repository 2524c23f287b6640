// What Flotilla knows of a transaction besides its receipt.

import { read } from "./gateway.mjs";

/** @import { Address, Client, Hash, Hex } from "viem" */
/** @typedef {{ hash: Hash, signal?: AbortSignal }} Lookup */
/**
 * @typedef {{ state: "unknown" | "pending" | "executed" | "revoked" | "dropped" | "final", slot: number | null,
 *   chains: number[], revisions: number, searchedThrough?: number }} TransactionStatus
 */
/** @typedef {{ address: Address, slot: Hex, value: Hex }} StorageAccess */
/**
 * @typedef {{ fromChain: number, toChain: number, caller: Address, to: Address, value: bigint, gas: bigint, gasUsed: bigint,
 *   static: boolean, sweep: boolean, depth: number, input: Hex, output: Hex, success: boolean, undone: boolean,
 *   reads: StorageAccess[], writes: StorageAccess[] }} Crossing
 */

/** @param {Client} client @param {Lookup} lookup @returns {Promise<TransactionStatus>} */
export function getTransactionStatus(client, { hash, signal }) {
  return read(client, "flotilla_getTransactionStatus", [hash], signal);
}

/**
 * A transaction's crossings in order, or null if it has not executed.
 * @param {Client} client @param {Lookup} lookup @returns {Promise<Crossing[] | null>}
 */
export async function getJournal(client, { hash, signal }) {
  /** @type {any[] | null} */
  const items = await read(client, "flotilla_getJournal", [hash], signal);
  return items && items.map((item) => ({ ...item, value: BigInt(item.value), gas: BigInt(item.gas), gasUsed: BigInt(item.gasUsed) }));
}
