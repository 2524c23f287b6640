// Waits that end when a signal aborts.

import { BaseError } from "viem";

/** A longer one would fire at once. */
const LONGEST_TIMER = 2 ** 31 - 1;

/** What an action obeys if it is given no signal. */
export const defaultSignal = () => AbortSignal.timeout(120_000);

/**
 * The signal's reason, unless that is another call's error, which would pass for this call's outcome.
 * @param {AbortSignal} signal @returns {unknown}
 */
export const abortError = ({ reason }) =>
  reason instanceof BaseError ? Object.assign(new DOMException("This operation was aborted", "AbortError"), { reason }) : reason;

/**
 * Stops waiting for `work`, which goes on.
 * @template T
 * @param {AbortSignal | undefined} signal @param {Promise<T>} work
 * @returns {Promise<T>}
 */
export function unlessAborted(signal, work) {
  return new Promise((resolve, reject) => {
    const abort = () => reject(signal && abortError(signal));
    if (signal?.aborted) abort();
    signal?.addEventListener("abort", abort);
    work.then(resolve, reject).finally(() => signal?.removeEventListener("abort", abort));
  });
}

/**
 * The request's own result or error, or neither if the signal aborts first. Nothing else can refuse a send.
 * @template T
 * @param {AbortSignal | undefined} signal @param {Promise<T>} request
 * @returns {Promise<{ result?: T, error?: any }>}
 */
export function ownReply(signal, request) {
  const reply = request.then((result) => ({ result }), (error) => ({ error }));
  return unlessAborted(signal, reply).catch(() => ({}));
}

/** Gives false if the signal cut it short. @param {number} ms @param {AbortSignal} signal */
export async function sleep(ms, signal) {
  let timer;
  await unlessAborted(signal, new Promise((resolve) => (timer = setTimeout(resolve, Math.min(Math.max(ms, 0), LONGEST_TIMER))))).catch(() => {});
  clearTimeout(timer);
  return !signal.aborted;
}

/**
 * The first of `work` to settle, or nothing after `ms`. The work goes on.
 * @template T @param {number} ms @param {Iterable<Promise<T>>} work @returns {Promise<T | undefined>}
 */
export function firstWithin(ms, work) {
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  let timer;
  /** @type {Promise<undefined>} */
  const late = new Promise((resolve) => (timer = ms < Infinity ? setTimeout(() => resolve(undefined), Math.min(ms, LONGEST_TIMER)) : undefined));
  return Promise.race([...work, late]).finally(() => clearTimeout(timer));
}

/** Up to a quarter longer, so that clients that were refused together do not return together. @param {number} ms */
export const jittered = (ms) => ms * (1 + Math.random() / 4);

/**
 * Shares one result of `load` among callers, until `ms` after it came. A failure is not kept.
 * @template T @param {number} ms @param {() => Promise<T>} load @returns {() => Promise<T>}
 */
export function cached(ms, load) {
  /** @type {Promise<T>} */
  let result;
  let staleAt = -Infinity;
  return () => {
    if (performance.now() >= staleAt) {
      [result, staleAt] = [load(), Infinity];
      result.then(() => (staleAt = performance.now() + ms), () => (staleAt = -Infinity));
    }
    return result;
  };
}

/**
 * Gives a function that waits for one of `count` turns, in order, and gives a function that ends it. That may be called twice.
 * @param {number} count @returns {(signal: AbortSignal) => Promise<() => void>}
 */
export function turns(count) {
  /** @type {Set<(value?: unknown) => void>} */
  const waiting = new Set();
  function pass() {
    const [next] = waiting;
    if (waiting.delete(next)) next();
    else count++;
  }
  return async (signal) => {
    if (count > 0) count--;
    else {
      const turn = new Promise((resolve) => waiting.add(resolve));
      await unlessAborted(signal, turn).catch((error) => {
        turn.then(pass);
        throw error;
      });
    }
    let isOver = false;
    return () => void (isOver || ((isOver = true), pass()));
  };
}
