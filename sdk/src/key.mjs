// Sends with a key that the application holds.

import { bytesToBigInt, bytesToHex, keccak256 } from "viem";
import { declareChains } from "./declare.mjs";
import { deliver } from "./deliver.mjs";
import { read } from "./gateway.mjs";
import { defaultSignal, unlessAborted } from "./waits.mjs";

/** @import { Client, LocalAccount, TransactionSerializable } from "viem" */
/** @import { DeclaredCall } from "./declare.mjs" */
/** @import { SendParameters } from "./send.mjs" */

const ACCESS_LIST_ADDRESS_GAS = 2400n;

/** By chain and signer: settles when all their sends so far have ended. @type {Map<string, Promise<unknown>>} */
const queues = new Map();

/**
 * Signs once, and delivers those bytes.
 * @param {Client} client @param {number} chainId @param {LocalAccount} signer @param {SendParameters} parameters
 */
export function sendWithKey(client, chainId, signer, { nonce, maxFeePerGas, expiresAtMs, onSigned, signal = defaultSignal(), ...call }) {
  async function signAndDeliver() {
    const [declared, next, fee] = await Promise.all([
      declareChains(client, { ...call, signal }),
      nonce ?? read(client, "eth_getTransactionCount", [signer.address, "pending"], signal).then(Number),
      maxFeePerGas ?? read(client, "eth_gasPrice", [], signal).then((price) => 2n * BigInt(price)),
    ]);
    const transaction = { ...unique(declared, fee), chainId, nonce: next, maxFeePerGas: fee };
    const raw = await signer.signTransaction(/** @type {TransactionSerializable} */ (transaction));
    await onSigned?.({ raw, hash: keccak256(raw) });
    return { raw, receipt: await deliver(client, { raw, expiresAtMs, signal }, { isInDoubt: false }) };
  }
  return nonce === undefined ? inTurn(`${chainId} ${signer.address.toLowerCase()}`, signal, signAndDeliver) : signAndDeliver();
}

/**
 * Two equal payments that get one nonce would be the same bytes, and each would take the one receipt for its own.
 * So they differ in something free: the tip, which is never charged, or where gas is free a listed address.
 * @param {DeclaredCall} call @param {bigint} maxFeePerGas
 */
function unique(call, maxFeePerGas) {
  const random = crypto.getRandomValues(new Uint8Array(20));
  if (maxFeePerGas > 0n) return { ...call, maxPriorityFeePerGas: bytesToBigInt(random) % (maxFeePerGas + 1n) };
  const accessList = [...(call.accessList ?? []), { address: bytesToHex(random), storageKeys: [] }];
  return { ...call, accessList, gas: call.gas + ACCESS_LIST_ADDRESS_GAS };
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
