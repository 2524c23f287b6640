// Sends with a key that the application holds.

import { bytesToBigInt, bytesToHex, formatTransactionRequest, isAddressEqual } from "viem";
import { declareChains } from "./declare.mjs";
import { storeAndDeliver } from "./deliver.mjs";
import { LIFETIME_MS, clockWatch, expiryItem } from "./expiry.mjs";
import { read, replyOf } from "./gateway.mjs";
import { nextNonce } from "./nonces.mjs";
import { optionalNumber } from "./numbers.mjs";
import { systemAddress } from "./system.mjs";
import { defaultSignal, unlessAborted } from "./waits.mjs";

/** @import { AccessList, Client, LocalAccount, TransactionSerializable } from "viem" */
/** @import { DeclaredCall } from "./declare.mjs" */
/** @import { SendParameters } from "./send.mjs" */

const ACCESS_LIST_ADDRESS_GAS = 2400n;
const ACCESS_LIST_KEY_GAS = 1900n;
const TX_GAS_CAP = 2n ** 24n;
/** Under this fee, tips are too few to tell transactions apart. */
const LOW_FEE = 2n ** 20n;

/** By chain and signer: settles when all their sends so far have had their turn. @type {Map<string, Promise<unknown>>} */
const queues = new Map();

/**
 * Signs once, and delivers those bytes.
 * @param {Client} client @param {number} chainId @param {LocalAccount} signer @param {SendParameters} parameters
 */
export function sendWithKey(client, chainId, signer, { nonce, maxFeePerGas, expiresAtMs, onSigned, signal = defaultSignal(), ...call }) {
  const givenExpiry = optionalNumber("expiresAtMs", expiresAtMs);
  const pendingNonce = () => nextNonce(client, signer.address, 0n, "pending", signal);

  /** A caller that sets the fee may have left exactly enough for the gas. @param {DeclaredCall} plain @param {DeclaredCall} expiring */
  async function paysOnlyFor(plain, expiring) {
    if (maxFeePerGas === undefined) return false;
    const left = BigInt(await read(client, "eth_getBalance", [signer.address, "latest"], signal)) - (plain.value ?? 0n);
    if (left < expiring.gas * maxFeePerGas) return plain.gas * maxFeePerGas <= left;
    // A run's legs and the signer's own code spend its coin too.
    if (!plain.to || !(isAddressEqual(plain.to, systemAddress) || isAddressEqual(plain.to, signer.address))) return false;
    /** @param {DeclaredCall} tried */
    const outcomeOf = (tried) =>
      read(client, "eth_call", [formatTransactionRequest({ ...tried, from: signer.address, maxFeePerGas }), "latest"], signal).then(
        () => "success",
        (error) => (replyOf(error)?.code === 3 ? "reverted" : "unknown"),
      );
    return (await outcomeOf(expiring)) === "reverted" && (await outcomeOf(plain)) === "success";
  }

  /** @param {() => void} [endTurn] */
  async function signAndDeliver(endTurn) {
    const [fee, behindMs] = await Promise.all([maxFeePerGas ?? read(client, "eth_gasPrice", [], signal).then(usualFee), unlessAborted(signal, clockWatch(client)())]);
    const [declared, next] = await Promise.all([declareChains(client, { ...call, maxFeePerGas: fee, signal }), nonce ?? pendingNonce()]);
    const plain = unique(declared, fee);
    const expiring = listing(plain, expiryItem(givenExpiry ?? BigInt(Date.now() + behindMs + LIFETIME_MS)));
    const chosen = givenExpiry === undefined && (await paysOnlyFor(plain, expiring)) ? plain : expiring;
    const raw = await sign(signer, { ...chosen, chainId, nonce: next, maxFeePerGas: fee }, signal);
    // A refusal takes a while to become final, and the next send may have its nonce meanwhile. Only one of them can execute.
    return { raw, receipt: await storeAndDeliver(client, { raw, signal, onSigned }, { onLastingRefusal: endTurn }) };
  }
  return nonce === undefined ? inTurn(`${chainId} ${signer.address.toLowerCase()}`, signal, signAndDeliver) : signAndDeliver();
}

/**
 * A remote signer may never answer.
 * @param {LocalAccount} signer @param {DeclaredCall & { chainId: number, nonce: number, maxFeePerGas: bigint }} call @param {AbortSignal} signal
 */
export const sign = (signer, call, signal) => unlessAborted(signal, Promise.resolve(signer.signTransaction(/** @type {TransactionSerializable} */ (call))));

export const randomBytes = () => crypto.getRandomValues(new Uint8Array(20));
/** @param {bigint} most */
const upTo = (most) => bytesToBigInt(randomBytes()) % (most + 1n);
/** @param {string} price */
export const usualFee = (price) => 2n * BigInt(price) + upTo(BigInt(price) / 16n);

/**
 * Two equal payments that get one nonce would be the same bytes, and each would take the one receipt for its own.
 * So they differ in what is never charged, the tip and the default cap, and at low fees in a listed address too.
 * @param {DeclaredCall} call @param {bigint} maxFeePerGas
 */
export const unique = (call, maxFeePerGas) => ({
  ...(maxFeePerGas < LOW_FEE ? listing(call, { address: bytesToHex(randomBytes()), storageKeys: [] }) : call),
  maxPriorityFeePerGas: upTo(maxFeePerGas),
});

/** The call with one more item in its access list. @param {DeclaredCall} call @param {AccessList[number]} item */
export const listing = (call, item, moreGas = 0n) => ({
  ...call,
  accessList: [...(call.accessList ?? []), item],
  gas: raised(call.gas, moreGas + ACCESS_LIST_ADDRESS_GAS + ACCESS_LIST_KEY_GAS * BigInt(item.storageKeys.length)),
});

/** Adds what the cap allows. Gas that is already over it is left for the gateway to refuse. @param {bigint} gas @param {bigint} more */
function raised(gas, more) {
  if (gas > TX_GAS_CAP) return gas;
  return gas + more < TX_GAS_CAP ? gas + more : TX_GAS_CAP;
}

/** @template T @param {string} key @param {AbortSignal} signal @param {(endTurn: () => void) => Promise<T>} work */
function inTurn(key, signal, work) {
  const earlier = queues.get(key) ?? Promise.resolve();
  let endTurn = () => {};
  const turn = new Promise((resolve) => (endTurn = () => resolve(undefined)));
  /** @type {Promise<unknown>} */
  const all = Promise.all([earlier, turn]).then(() => queues.get(key) === all && queues.delete(key));
  queues.set(key, all);
  return unlessAborted(signal, earlier).then(() => work(endTurn)).finally(endTurn);
}
