// Sends many calls at once from one account. Each has a nonce key to itself, so none waits for another or fails with it.

import { bytesToBigInt, isAddressEqual } from "viem";
import { callOf, declare, signerOf } from "./declare.mjs";
import { settle, storeAndDeliver } from "./deliver.mjs";
import { DroppedError, RefusedError } from "./errors.mjs";
import { LIFETIME_MS, clockWatch, expiryItem, finalityWatch } from "./expiry.mjs";
import { read } from "./gateway.mjs";
import { listing, randomBytes, sign, unique, usualFee } from "./key.mjs";
import { NEW_KEY_GAS, hasUsedKey, nextNonce, nonceKeyItem } from "./nonces.mjs";
import { optionalNumber } from "./numbers.mjs";
import { cached, defaultSignal, turns, unlessAborted } from "./waits.mjs";

/** @import { Abi, Client, ContractFunctionArgs, ContractFunctionName, ContractFunctionParameters, LocalAccount } from "viem" */
/** @import { Call, DeclareOptions } from "./declare.mjs" */
/** @import { Receipt } from "./errors.mjs" */
/** @import { SendOptions } from "./send.mjs" */
/** @import { Writing } from "./system.mjs" */
/**
 * @typedef {object} LifeOptions
 * @property {number} [expiresInMs] The signed expiry, counted from the call. By default 30 s.
 * @property {(error: unknown) => unknown} [onRefusal] Called once, as soon as a gateway refuses it. That is no proof.
 */
/** @typedef {Omit<SendOptions, "account" | "nonce" | "expiresAtMs"> & LifeOptions} KeyedOptions */
/**
 * @typedef {object} PoolOptions
 * @property {number} [maxInFlight] How many sends may await their first answer. Further calls take turns. By default 1,024.
 * @property {bigint} [firstKey] Keys count up from it. By default it is random, so that no other sender has them.
 */
/** @typedef {PoolOptions & Pick<DeclareOptions, "account"> & Omit<KeyedOptions, "signal">} SenderOptions */
/** @typedef {{ key: bigint, nonce?: number }} Key Its nonce is read if it is not known. */

/** How long the fee is used before it is read again. */
const FRESH_MS = 1000;

/**
 * An option that is `undefined` or `null` was not given. A payee or an amount that is so stays, to be refused.
 * @template {object} T @param {T} parameters @param {object} defaults @returns {T}
 */
function withDefaults(parameters, defaults) {
  const given = Object.entries(parameters).filter(([name, it]) => (it ?? undefined) !== undefined || name === "to" || name === "value");
  return /** @type {T} */ ({ ...defaults, ...Object.fromEntries(given) });
}

/**
 * @param {Client} client of the home chain @param {SenderOptions} [options] Those of `send` are defaults for every call.
 */
export function createSender(client, { account, maxInFlight = 1024, firstKey, ...defaults } = {}) {
  const { chain, signer: given } = signerOf(client, account);
  if (given.type !== "local") throw new TypeError("a sender needs a local account: a wallet chooses its own nonces");
  if (!Number.isSafeInteger(maxInFlight) || maxInFlight < 1) throw new RangeError("maxInFlight must be at least 1");
  /** @type {LocalAccount} */
  const signer = given;
  let unusedKey = optionalNumber("firstKey", firstKey) ?? bytesToBigInt(randomBytes()) + 1n;
  if (unusedKey < 1n || unusedKey >= 2n ** 255n) throw new RangeError("firstKey must be from 1 to 2^255 - 1: key 0 is the account's own");

  /** @type {Key[]} */
  const free = [];
  const [takeTurn, untilFinal] = [turns(maxInFlight), finalityWatch(client)];
  const sharedPrice = cached(FRESH_MS, () => read(client, "eth_gasPrice", []));
  /** One failed read must not fail every call that shared it. @param {AbortSignal} signal */
  const price = (signal) => sharedPrice().catch(() => read(client, "eth_gasPrice", [], signal));
  const clock = clockWatch(client);

  /**
   * Only a key's first use costs more, so that gas would otherwise go to the call. On an upgraded network a new key starts
   * above 0, and the key's word in the system contract tells.
   * @param {bigint} key @param {AbortSignal} signal
   */
  async function lookUp(key, signal) {
    const nonce = await nextNonce(client, signer.address, key, "pending", signal);
    return { nonce, isUsed: nonce > 0 && (await hasUsedKey(client, signer.address, key, signal)) };
  }

  /**
   * As `send`, with the same errors. After any but `UnknownOutcomeError`, the call will not take effect.
   * @param {Call & KeyedOptions} parameters @returns {Promise<Receipt>}
   */
  async function send(parameters) {
    const { chainId, expiresInMs, maxFeePerGas, onRefusal, onSigned, throwOnRevert, signal = defaultSignal(), ...call } = withDefaults(parameters, defaults);
    if (chainId !== undefined && Number(chainId) !== chain.id) throw new TypeError(`the call is for chain ${chainId}, but the client's is ${chain.id}`);
    const named = /** @type {Pick<DeclareOptions, "account">} */ (call).account;
    if (named && !isAddressEqual(signerOf(client, named).signer.address, signer.address)) throw new TypeError("the call is for another account than the sender's");
    if (!call.to) throw new TypeError("a call with a nonce key needs `to`: create contracts with the plain `send`");
    const [calledAt, lifetime] = [Date.now(), Number(optionalNumber("expiresInMs", expiresInMs) ?? LIFETIME_MS)];
    const givenFee = optionalNumber("maxFeePerGas", maxFeePerGas);
    const endTurn = await takeTurn(signal);
    const held = free.pop() ?? { key: unusedKey++ };
    /** What goes back to the pool. Once bytes are signed, their key stays out until their outcome is certain. @type {Key | undefined} */
    let left = held;

    async function signAndDeliver() {
      const known = held.nonce === undefined ? lookUp(held.key, signal) : { nonce: held.nonce, isUsed: true };
      const [fee, behindMs, { nonce, isUsed }] = await unlessAborted(signal, Promise.all([givenFee ?? price(signal).then(usualFee), clock(), known]));
      // With no key the simulation would use up the nonce that the signer's own authorization carries.
      const naming = call.authorizationList && [nonceKeyItem(held.key)];
      const declared = await declare(client, { ...call, account: signer, maxFeePerGas: fee, signal }, { signerPays: true, naming });
      const expiry = calledAt + behindMs + lifetime;
      if (Date.now() >= calledAt + lifetime) throw Object.assign(new RefusedError({ cause: new Error("it expired before it was signed") }), { reason: "expired" });
      const keyed = listing(listing(unique(declared, fee), expiryItem(BigInt(expiry))), nonceKeyItem(held.key), isUsed ? 0n : NEW_KEY_GAS);
      const raw = await sign(signer, { ...keyed, chainId: chain.id, nonce, maxFeePerGas: fee }, signal);
      left = undefined;
      // A callback's error must not pass for the send's.
      const refused = (/** @type {unknown} */ error) => queueMicrotask(() => onRefusal?.(error));
      const receipt = await storeAndDeliver(client, { raw, signal, onSigned }, { onRefusal: refused, onLastingRefusal: endTurn, untilFinal }).catch((error) => {
        if (error instanceof RefusedError || error instanceof DroppedError) left = { key: held.key };
        throw error;
      });
      left = { key: held.key, nonce: nonce + 1 };
      return { raw, receipt };
    }
    const sent = await signAndDeliver().finally(() => (left && free.push(left), endTurn()));
    return settle(client, sent, { abi: call.abi, throwOnRevert, signal });
  }

  /**
   * That for a contract's function.
   * @template {Abi} const abi
   * @template {ContractFunctionName<abi, Writing>} name
   * @template {ContractFunctionArgs<abi, Writing, name>} args
   * @param {ContractFunctionParameters<abi, Writing, name, args> & Omit<KeyedOptions, "abi"> & { value?: bigint }} parameters
   * @returns {Promise<Receipt>}
   */
  async function write(parameters) {
    return send(callOf(/** @type {ContractFunctionParameters} */ (parameters)));
  }
  return { send, write };
}
