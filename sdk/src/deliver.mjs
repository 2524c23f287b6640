// Sends signed bytes until their outcome is known. It never signs.

import { formatTransactionReceipt, keccak256, parseTransaction, recoverTransactionAddress } from "viem";
import { DroppedError, RefusedError, UnknownOutcomeError } from "./errors.mjs";
import { waitForFinality } from "./finality.mjs";
import { fateOnceUsed, nodesOf, read, replyOf } from "./gateway.mjs";
import { abortError, defaultSignal, jittered, ownReply, sleep } from "./waits.mjs";

/** @import { Client, Hex, TransactionSerialized } from "viem" */
/** @import { Receipt } from "./errors.mjs" */
/** @import { OutcomeOptions } from "./finality.mjs" */
/** @typedef {OutcomeOptions & { raw: Hex, expiresAtMs?: number }} ResendParameters */

const NOT_READY = 5;
/** The codes which promise that one send will not execute. Any other failure promises nothing. */
const REFUSALS = [NOT_READY, 6, -32000, -32005, -32600, -32601, -32602];

/**
 * Finds out what became of signed bytes, by sending them again. They may have been sent before, so no refusal settles it.
 * @param {Client} client of their home chain @param {ResendParameters} parameters
 * @returns {Promise<Receipt>}
 */
export async function resend(client, parameters) {
  // A wallet's send has no bytes, and any other error would say that it had no effect.
  if (!parameters.raw) throw new UnknownOutcomeError({ cause: new TypeError("resend needs `raw`: with only a hash, call waitForFinality") });
  const { chainId } = parseTransaction(parameters.raw);
  if (chainId && chainId !== client.chain?.id) throw new TypeError(`it is signed for chain ${chainId}, but the client's is ${client.chain?.id}`);
  return settle(client, { receipt: await deliver(client, parameters, { isInDoubt: true }), raw: parameters.raw }, parameters);
}

/**
 * A reorg can turn a revert into a success. So a revert is thrown, which invites a new signature, only once it is final.
 * @param {Client} client @param {{ receipt: Receipt, raw?: Hex }} sent @param {OutcomeOptions} options
 */
export async function settle(client, { receipt, raw }, { abi, throwOnRevert = true, signal }) {
  if (receipt.status === "success" || !throwOnRevert) return receipt;
  return waitForFinality(client, { hash: receipt.transactionHash, abi, signal }).catch((error) => {
    throw error instanceof UnknownOutcomeError ? Object.assign(error, { raw }) : error;
  });
}

/**
 * @param {Client} client @param {ResendParameters} parameters
 * @param {{ isInDoubt: boolean }} history whether an earlier send may execute. Once true, that stays true.
 * @returns {Promise<Receipt>}
 */
export async function deliver(client, { raw, expiresAtMs, signal = defaultSignal() }, { isInDoubt }) {
  const hash = keccak256(raw);
  const nodes = nodesOf(client);
  /** @type {any} */
  const request = { method: "eth_sendRawTransactionSync", params: expiresAtMs === undefined ? [raw] : [raw, null, { expiresAtMs }] };
  if (signal.aborted && !isInDoubt) throw abortError(signal);
  let cause = signal.reason;
  for (let attempt = 0; !signal.aborted; attempt++) {
    const node = nodes[attempt % nodes.length];
    const sent = node.request(request, { retryCount: 0 }).then((/** @type {any} */ receipt) => {
      if (receipt?.transactionHash !== hash) throw new Error("the reply is not this transaction's receipt");
      return formatTransactionReceipt(receipt);
    });
    const { result, error } = await ownReply(signal, sent);
    if (result) return result;
    cause = error ?? signal.reason;
    const { code = 0, data } = replyOf(error) ?? {};
    if (!REFUSALS.includes(code)) {
      isInDoubt = true;
    } else if (code !== NOT_READY && data?.retryAfterMs === undefined) {
      if (!isInDoubt) break;
      const fate = await finalFate(node, raw, signal).catch(() => undefined);
      if (fate === "dropped") throw new DroppedError({ hash });
      if (fate) return fate;
    }
    await sleep(jittered(data?.retryAfterMs ?? Math.min(25 * 2 ** attempt, 1000)), signal);
  }
  throw isInDoubt ? new UnknownOutcomeError({ hash, raw, cause }) : new RefusedError({ cause });
}

/**
 * Nothing until a final transaction has used its nonce. The receipt is read after that, so its absence is final too.
 * @param {Client} client @param {Hex} raw @param {AbortSignal} signal
 */
async function finalFate(client, raw, signal) {
  const signer = await recoverTransactionAddress({ serializedTransaction: /** @type {TransactionSerialized} */ (raw) });
  const used = BigInt(await read(client, "eth_getTransactionCount", [signer, "finalized"], signal));
  if (used <= (parseTransaction(raw).nonce ?? 0)) return undefined;
  return fateOnceUsed(client, keccak256(raw), signal);
}
