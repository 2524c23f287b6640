// Sends with a key that the application holds.

import { bytesToBigInt, bytesToHex, keccak256, toHex } from "viem";
import { declareChains } from "./declare.mjs";
import { deliver } from "./deliver.mjs";
import { RefusedError } from "./errors.mjs";
import { read } from "./gateway.mjs";
import { claimExecuted, idOf, noteRefused, wasRefused } from "./refused.mjs";
import { abortError, defaultSignal, sleep, unlessAborted } from "./waits.mjs";

/** @import { Address, Client, Hex, LocalAccount, TransactionSerializable } from "viem" */
/** @import { DeclaredCall } from "./declare.mjs" */
/** @import { SendParameters } from "./send.mjs" */

const ACCESS_LIST_ADDRESS_GAS = 2400n;
const ACCESS_LIST_KEY_GAS = 1900n;
const TX_GAS_CAP = 2n ** 24n;
const EXPIRY_ADDRESS = "0x000000000000000000000000000000000000f109";
/** Under this fee, tips are too few to tell transactions apart. */
const LOW_FEE = 2n ** 20n;

/** By chain and signer: settles when all their sends so far have ended. @type {Map<string, Promise<unknown>>} */
const queues = new Map();

/**
 * Signs once, and delivers those bytes.
 * @param {Client} client @param {number} chainId @param {LocalAccount} signer @param {SendParameters} parameters
 */
export function sendWithKey(client, chainId, signer, { nonce, maxFeePerGas, expiresAtMs, onSigned, signal = defaultSignal(), ...call }) {
  const sender = `${chainId} ${signer.address.toLowerCase()}`;
  // A caller that numbers or stores its transactions retries with the same nonce by itself.
  const id = nonce === undefined && !onSigned ? idOf(sender, call) : undefined;
  const pendingNonce = () => read(client, "eth_getTransactionCount", [signer.address, "pending"], signal).then(Number);
  const usualFee = () => read(client, "eth_gasPrice", [], signal).then((price) => 2n * BigInt(price) + upTo(BigInt(price) / 16n));
  async function signAndDeliver() {
    const fee = maxFeePerGas ?? (await usualFee());
    const declaring = declareChains(client, { ...call, maxFeePerGas: fee, signal });
    let [[{ status }], next] = await Promise.all([Promise.allSettled([declaring]), nonce ?? pendingNonce()]);
    // A hidden copy that has just executed can be why the estimate fails.
    if (status === "rejected" && id && wasRefused(id)) next = await pendingNonce();
    for (;;) {
      const earlier = id && (await claimExecuted(client, { id, signer: signer.address, nextNonce: next }, signal));
      if (!earlier) break;
      if (earlier !== "pending") return earlier;
      if (!(await sleep(client.pollingInterval, signal))) throw abortError(signal);
      next = await pendingNonce();
    }
    const declared = await declaring;
    const expiring = expiresAtMs === undefined ? declared : listing(declared, EXPIRY_ADDRESS, [toHex(expiresAtMs, { size: 32 })]);
    const transaction = { ...unique(expiring, fee), chainId, nonce: next, maxFeePerGas: fee };
    const raw = await signer.signTransaction(/** @type {TransactionSerializable} */ (transaction));
    await onSigned?.({ raw, hash: keccak256(raw) });
    try {
      return { raw, receipt: await deliver(client, { raw, expiresAtMs, signal }, { isInDoubt: false }) };
    } catch (error) {
      if (id && error instanceof RefusedError) noteRefused({ id, nonce: next, raw });
      throw error;
    }
  }
  return nonce === undefined ? inTurn(sender, signal, signAndDeliver) : signAndDeliver();
}

const randomBytes = () => crypto.getRandomValues(new Uint8Array(20));
/** @param {bigint} most */
const upTo = (most) => bytesToBigInt(randomBytes()) % (most + 1n);

/**
 * Two equal payments that get one nonce would be the same bytes, and each would take the one receipt for its own.
 * So they differ in what is never charged, the tip and the default cap, and at low fees in a listed address too.
 * @param {DeclaredCall} call @param {bigint} maxFeePerGas
 */
const unique = (call, maxFeePerGas) => ({
  ...(maxFeePerGas < LOW_FEE ? listing(call, bytesToHex(randomBytes()), []) : call),
  maxPriorityFeePerGas: upTo(maxFeePerGas),
});

/** The call with one more item in its access list. @param {DeclaredCall} call @param {Address} address @param {Hex[]} storageKeys */
const listing = (call, address, storageKeys) => ({
  ...call,
  accessList: [...(call.accessList ?? []), { address, storageKeys }],
  gas: raised(call.gas, ACCESS_LIST_ADDRESS_GAS + ACCESS_LIST_KEY_GAS * BigInt(storageKeys.length)),
});

/** Adds what the cap allows. Gas that is already over it is left for the gateway to refuse. @param {bigint} gas @param {bigint} more */
function raised(gas, more) {
  if (gas > TX_GAS_CAP) return gas;
  return gas + more < TX_GAS_CAP ? gas + more : TX_GAS_CAP;
}

/** @template T @param {string} key @param {AbortSignal} signal @param {() => Promise<T>} work */
function inTurn(key, signal, work) {
  const earlier = queues.get(key) ?? Promise.resolve();
  const result = unlessAborted(signal, earlier).then(work);
  /** @type {Promise<unknown>} */
  const all = Promise.allSettled([earlier, result]).then(() => queues.get(key) === all && queues.delete(key));
  queues.set(key, all);
  return result;
}
