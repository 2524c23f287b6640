// How a send fails. Only after `UnknownOutcomeError` can the call still take effect.

import { BaseError, decodeErrorResult, isHex, stringify } from "viem";
import { causesOf, replyOf } from "./gateway.mjs";
import { errorsAbi } from "./system.mjs";

/** @import { Abi, Hash, Hex, TransactionReceipt } from "viem" */
/** @typedef {TransactionReceipt & { revertReason?: Hex }} Receipt */
/** @typedef {{ data: Hex, errorName?: string, args?: readonly unknown[] }} Revert It has no name if no ABI describes it. */

/**
 * Finds and decodes the revert data in a receipt, in an error of viem or wagmi, or given as hex.
 * It knows `Error`, `Panic`, Flotilla's errors and those of `abi`.
 * @param {unknown} source @param {Abi} [abi]
 * @returns {Revert | undefined}
 */
export function decodeRevert(source, abi = []) {
  const data = [source, ...causesOf(source).map(revertDataIn)].find((candidate) => isHex(candidate));
  if (!data) return undefined;
  try {
    const { errorName, args = [] } = decodeErrorResult({ abi: [...abi, ...errorsAbi], data });
    return { data, errorName, args };
  } catch {
    return { data };
  }
}

/** The `data` of other codes is a hash or a nonce. Wallets put the gateway's error in their own `data`. @param {any} it */
const revertDataIn = (it) =>
  it.revertReason ?? [it, it.data, it.data?.originalError].find((error) => error?.code === 3 || error instanceof RevertedError)?.data;

/** @param {unknown} cause */
const causedBy = (cause) => ({ cause: cause instanceof Error ? cause : undefined });

/** It may have executed, or may yet. Do not sign it again: `resend` its `raw`, or wait for its `hash`. */
export class UnknownOutcomeError extends BaseError {
  /** @param {{ hash?: Hash, raw?: Hex, cause?: unknown }} fields */
  constructor({ hash, raw, cause }) {
    super(`The outcome of ${hash ?? "the transaction"} is unknown. Do not sign it again.`, {
      name: "UnknownOutcomeError",
      ...causedBy(cause),
    });
    this.hash = hash;
    this.raw = raw;
    /** Why a gateway refused it, if one did. */
    this.reason = replyOf(cause)?.data?.reason;
  }
}

/**
 * For all that is done once a transaction may be in other hands. Any error that is not an outcome becomes an unknown one.
 * @template T @param {{ hash?: Hash, raw?: Hex }} sent @param {() => Promise<T>} work @returns {Promise<T>}
 */
export async function untilProved(sent, work) {
  try {
    return await work();
  } catch (cause) {
    if (cause instanceof UnknownOutcomeError) throw Object.assign(cause, { raw: sent.raw });
    const isProved = [RefusedError, DroppedError, RevertedError].some((kind) => cause instanceof kind);
    throw isProved ? cause : new UnknownOutcomeError({ ...sent, cause });
  }
}

/** It was not signed, since it cannot pay or the wallet declined, or else a final block has ruled it out. */
export class RefusedError extends BaseError {
  /** @param {{ cause: unknown }} fields */
  constructor({ cause }) {
    super("The transaction was refused, and will not execute.", { name: "RefusedError", ...causedBy(cause) });
    const data = replyOf(cause)?.data;
    /** `expired`, or a reason for overload. */
    this.reason = data?.reason;
    this.retryAfterMs = data?.retryAfterMs;
  }
}

/** Another transaction took its nonce, and is final. */
export class DroppedError extends BaseError {
  /** @param {{ hash: Hash }} fields */
  constructor({ hash }) {
    super(`Another transaction took the nonce of ${hash}, so it will not execute.`, { name: "DroppedError" });
    this.hash = hash;
  }
}

/** It reverted in its estimate and was not sent, or else it has a `receipt`, which is final. */
export class RevertedError extends BaseError {
  /** @param {{ receipt?: Receipt, cause?: unknown, abi?: Abi }} fields */
  constructor({ receipt, cause, abi }) {
    const { data = "0x", errorName, args } = decodeRevert(receipt ?? cause, abi) ?? {};
    const shown = args?.map((arg) => (typeof arg === "bigint" ? arg : stringify(arg))).join(", ");
    const reason = errorName ? `${errorName}(${shown})` : data === "0x" ? "no reason" : `the unknown error ${data.slice(0, 10)}`;
    super(`${receipt?.transactionHash ?? "The call"} reverted with ${reason}.`, { name: "RevertedError", ...causedBy(cause) });
    /** @type {Hex} */
    this.data = data;
    this.errorName = errorName;
    this.args = args;
    this.receipt = receipt;
  }
}
