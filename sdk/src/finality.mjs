import { RevertedError } from "./errors.mjs";
import { pollReceipt } from "./poll.mjs";

/** @import { Abi, Client, Hash } from "viem" */
/** @import { Receipt } from "./errors.mjs" */
/**
 * @typedef {object} OutcomeOptions
 * @property {Abi} [abi] Errors to decode, besides Flotilla's.
 * @property {boolean} [throwOnRevert] If false, a reverted receipt is returned like any other.
 * @property {AbortSignal} [signal] Ends the wait, which otherwise lasts two minutes. It does not cancel the transaction.
 */
/** @typedef {OutcomeOptions & { hash: Hash }} FinalityParameters */

/**
 * Waits until a transaction is final, and gives its final receipt. After a reorg, that can differ from the first.
 * @param {Client} client of its home chain @param {FinalityParameters} parameters
 * @returns {Promise<Receipt>}
 */
export async function waitForFinality(client, { hash, abi, throwOnRevert = true, signal }) {
  const receipt = await pollReceipt(client, { hash, signal }, ["final"]);
  if (throwOnRevert && receipt.status === "reverted") throw new RevertedError({ receipt, abi });
  return receipt;
}
