// Sends signed bytes until their outcome is known. It never signs.
//
// No error settles it. A proxy may have made that up, or left another copy with another gateway. Only a final block does.

import { formatTransactionReceipt, fromRlp, isHex, keccak256, parseTransaction, recoverTransactionAddress, slice, toHex, toRlp } from "viem";
import { DroppedError, RefusedError, UnknownOutcomeError, untilProved } from "./errors.mjs";
import { expiryIn } from "./expiry.mjs";
import { waitForFinality } from "./finality.mjs";
import { fateOnceClosed, nodesOf, read, replyOf, retryAfterOf } from "./gateway.mjs";
import { PATIENCE_MS } from "./members.mjs";
import { nextNonce, nonceKeyIn } from "./nonces.mjs";
import { optionalNumber } from "./numbers.mjs";
import { defaultSignal, firstWithin, jittered, ownReply, sleep, unlessAborted } from "./waits.mjs";

/** @import { Client, Hex, TransactionSerialized } from "viem" */
/** @import { Receipt } from "./errors.mjs" */
/** @import { OutcomeOptions } from "./finality.mjs" */
/** @import { SigningOptions } from "./send.mjs" */
/**
 * @typedef {object} Hooks
 * @property {(error: unknown) => void} [onRefusal] For the first refusal.
 * @property {() => void} [onLastingRefusal] For the first that no retry is likely to get past.
 * @property {(atMs: number, signal: AbortSignal) => Promise<void>} [untilFinal]
 */
/** @typedef {OutcomeOptions & { raw: Hex, expiresAtMs?: number }} ResendParameters */

/** With no time for a retry, these say that the same bytes will fare no better. */
const REFUSALS = [6, -32000, -32005, -32600, -32601, -32602];
const NOT_READY = 5;

/**
 * Finds out what became of signed bytes, by sending them again.
 * @param {Client} client of their home chain @param {ResendParameters} parameters
 * @returns {Promise<Receipt>}
 */
export async function resend(client, parameters) {
  const raw = await untilProved({ raw: parameters.raw }, async () => wholeBytes(parameters.raw));
  return untilProved({ hash: keccak256(raw), raw }, async () => {
    const { chainId } = parseTransaction(raw);
    if (chainId && chainId !== client.chain?.id) throw new TypeError(`it is signed for chain ${chainId}, but the client's is ${client.chain?.id}`);
    return settle(client, { receipt: await deliver(client, { ...parameters, raw }, { isResend: true }), raw }, parameters);
  });
}

/** Bytes that a store has cut or padded have another hash, whose absence from the chain would prove nothing. @param {unknown} stored */
function wholeBytes(stored) {
  if (!stored) throw new TypeError("resend needs `raw`: with only a hash, call waitForFinality");
  const raw = typeof stored === "string" && stored.trim().toLowerCase();
  if (!isHex(raw)) throw new TypeError("`raw` must be the hex string that `onSigned` was given");
  const list = raw.startsWith("0x0") ? slice(raw, 1) : raw;
  if (toRlp(fromRlp(list)) !== list) throw new TypeError("`raw` is not exactly one transaction");
  return raw;
}

/**
 * Has new bytes stored, and then delivers them. Whoever can read the store may send them, even if `onSigned` fails.
 * @param {Client} client @param {{ raw: Hex, signal: AbortSignal, onSigned?: SigningOptions["onSigned"] }} signed @param {Hooks} hooks
 */
export async function storeAndDeliver(client, { raw, signal, onSigned }, hooks) {
  const hash = keccak256(raw);
  const store = async () => onSigned?.({ raw, hash });
  await unlessAborted(signal, store()).catch((cause) => {
    throw new UnknownOutcomeError({ hash, raw, cause });
  });
  return untilProved({ hash, raw }, () => deliver(client, { raw, signal }, { ...hooks, isResend: false }));
}

/**
 * A reorg can turn a revert into a success. So a revert is thrown, which invites a new signature, only once it is final.
 * @param {Client} client @param {{ receipt: Receipt, raw?: Hex }} sent @param {OutcomeOptions} options
 */
export async function settle(client, { receipt, raw }, { abi, throwOnRevert = true, signal }) {
  if (receipt.status === "success" || !throwOnRevert) return receipt;
  const hash = receipt.transactionHash;
  return untilProved({ hash, raw }, () => waitForFinality(client, { hash, abi, signal }));
}

/**
 * @param {Client} client @param {ResendParameters} parameters
 * @param {Hooks & { isResend: boolean }} caller
 * @returns {Promise<Receipt>}
 */
async function deliver(client, { raw, expiresAtMs, signal = defaultSignal() }, { isResend, onRefusal, onLastingRefusal, untilFinal }) {
  const [hash, expiry, unsigned] = [keccak256(raw), expiryOf(raw), optionalNumber("expiresAtMs", expiresAtMs)];
  const turns = nodesOf(client).map((node) => ({ node, due: 0 }));
  /** The tries that have not ended. The same bytes are safe on any number of gateways. @type {Set<Promise<void>>} */
  const out = new Set();
  let [cause, wasRefused, wasOnlyRefused, tries] = [signal.reason, false, !isResend, 0];
  /** @type {unknown} */
  let refusal;
  /** @type {Receipt | Error | undefined} */
  let outcome;

  /** @param {(typeof turns)[number]} turn @param {number} nth */
  async function tryOnce(turn, nth) {
    if (refusal || (nth > 0 && Date.now() >= expiry)) {
      const fate = await finalFate(turn.node, raw, signal).catch(() => undefined);
      if (fate === "dropped" && !(wasOnlyRefused && out.size === 1)) outcome ??= new DroppedError({ hash });
      else outcome ??= typeof fate === "string" ? new RefusedError({ cause: refusal ?? cause }) : fate;
    }
    if (outcome || signal.aborted) return;

    // A gateway searches longer before it refuses a resend.
    const options = { resend: isResend || nth > 0 || undefined, expiresAtMs: unsigned === undefined ? undefined : toHex(unsigned) };
    const request = /** @type {any} */ ({ method: "eth_sendRawTransactionSync", params: [raw, null, options] });
    const sent = turn.node.request(request, { retryCount: 0 }).then((/** @type {any} */ receipt) => {
      if (receipt?.transactionHash !== hash) throw new Error("the reply is not this transaction's receipt");
      return formatTransactionReceipt(receipt);
    });
    const { result, error } = await ownReply(signal, sent);
    if ((outcome ??= result)) return;
    cause = error ?? signal.reason;
    const [code, wait] = [replyOf(error)?.code ?? 0, retryAfterOf(error)];
    wasOnlyRefused &&= code === NOT_READY || REFUSALS.includes(code);
    if (!refusal && REFUSALS.includes(code)) {
      if (!wasRefused) onRefusal?.(error);
      wasRefused = true;
      if (wait === undefined || (untilFinal && Date.now() >= expiry)) {
        refusal = error;
        onLastingRefusal?.();
      }
    }
    turn.due = performance.now() + jittered(wait ?? Math.min(25 * 2 ** nth, 1000));
  }

  /** The newest try has until then to itself. */
  let aloneUntil = 0;
  while (!outcome && !signal.aborted) {
    const turn = turns.reduce((first, other) => (other.due < first.due ? other : first));
    const now = performance.now();
    const wait = (aloneUntil > now ? aloneUntil : turn.due) - now;
    if (wait > 0 && out.size > 0) {
      await firstWithin(wait, out);
      continue;
    }
    if (wait > 0) await sleep(wait, signal);
    // Nothing can settle it sooner, and thousands may be waiting.
    if (refusal && Date.now() >= expiry) await untilFinal?.(expiry, signal);
    [turn.due, aloneUntil] = [Infinity, performance.now() + PATIENCE_MS];
    const nth = tries++;
    const tried = tryOnce(turn, nth).finally(() => {
      out.delete(tried);
      if (nth === tries - 1) aloneUntil = 0;
    });
    out.add(tried);
  }
  // An abort ends each at once.
  if (!outcome) await Promise.all(out);
  if (outcome instanceof Error) throw outcome;
  if (!outcome) throw new UnknownOutcomeError({ hash, raw, cause: refusal ?? cause });
  return outcome;
}

/** @param {Hex} raw */
const expiryOf = (raw) => expiryIn(parseTransaction(raw).accessList ?? []);

/**
 * Nothing until a final block has used its nonce or passed its expiry. The receipt is read after that, so its absence is final too.
 * @param {Client} client @param {Hex} raw @param {AbortSignal} signal
 */
async function finalFate(client, raw, signal) {
  const signer = await recoverTransactionAddress({ serializedTransaction: /** @type {TransactionSerialized} */ (raw) });
  const { accessList = [], nonce = 0, chainId = client.chain?.id } = parseTransaction(raw);
  // A mistaken URL would show another chain's nonces and times, and no receipt.
  if (Number(await read(client, "eth_chainId", [], signal)) !== chainId) return undefined;
  if ((await nextNonce(client, signer, nonceKeyIn(accessList), "finalized", signal)) > nonce) return fateOnceClosed(client, keccak256(raw), "dropped", signal);
  if (expiryOf(raw) === Infinity) return undefined;
  const { timestamp } = await read(client, "eth_getBlockByNumber", ["finalized", false], signal);
  return Number(timestamp) * 1000 >= expiryOf(raw) ? fateOnceClosed(client, keccak256(raw), "expired", signal) : undefined;
}
