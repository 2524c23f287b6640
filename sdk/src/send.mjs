import { callOf, signerOf } from "./declare.mjs";
import { settle } from "./deliver.mjs";
import { sendWithKey } from "./key.mjs";
import { optionalNumber } from "./numbers.mjs";
import { sendWithWallet } from "./wallet.mjs";

/** @import { Abi, Client, ContractFunctionArgs, ContractFunctionName, ContractFunctionParameters, Hash, Hex } from "viem" */
/** @import { Call, DeclareOptions } from "./declare.mjs" */
/** @import { Receipt } from "./errors.mjs" */
/** @import { OutcomeOptions } from "./finality.mjs" */
/** @import { Writing } from "./system.mjs" */
/**
 * @typedef {object} SigningOptions
 * @property {number} [chainId] Checked against the client's chain.
 * @property {number} [nonce] Without it, a local account's sends on one chain take turns.
 * @property {number} [expiresAtMs] The Unix time from which it cannot execute. By default that is in 30 s.
 * @property {(signed: { raw: Hex, hash: Hash }) => unknown} [onSigned] Awaited before the first send, to store the bytes.
 */
/** @typedef {DeclareOptions & SigningOptions & OutcomeOptions} SendOptions */
/** @typedef {Call & SendOptions} SendParameters */

/**
 * Declares a call's chains, has it signed once, and gives its receipt. After any error but `UnknownOutcomeError`,
 * the call will not take effect, so it is safe to send again.
 * @param {Client} client of the home chain @param {SendParameters} parameters
 * @returns {Promise<Receipt>}
 */
export async function send(client, { chainId, throwOnRevert, ...given }) {
  const nonce = optionalNumber("nonce", given.nonce);
  const parameters = { ...given, nonce: nonce === undefined ? nonce : Number(nonce), maxFeePerGas: optionalNumber("maxFeePerGas", given.maxFeePerGas) };
  const { chain, signer } = signerOf(client, parameters.account);
  if (chainId !== undefined && Number(chainId) !== chain.id) throw new TypeError(`the call is for chain ${chainId}, but the client's is ${chain.id}`);
  const sent = await (signer.type === "local"
    ? sendWithKey(client, chain.id, signer, parameters)
    : sendWithWallet(client, chain.id, signer.address, parameters));
  return settle(client, sent, { ...parameters, throwOnRevert });
}

/**
 * `send` for a contract's function. It takes the `request` that `simulateContract` gives.
 * @template {Abi} const abi
 * @template {ContractFunctionName<abi, Writing>} name
 * @template {ContractFunctionArgs<abi, Writing, name>} args
 * @param {Client} client @param {ContractFunctionParameters<abi, Writing, name, args> & Omit<SendOptions, "abi"> & { value?: bigint }} parameters
 * @returns {Promise<Receipt>}
 */
export async function write(client, parameters) {
  return send(client, callOf(/** @type {ContractFunctionParameters} */ (parameters)));
}
