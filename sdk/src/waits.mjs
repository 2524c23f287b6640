// Waits that end when a signal aborts.

/** What an action obeys if it is given no signal. */
export const defaultSignal = () => AbortSignal.timeout(120_000);

/**
 * Stops waiting for `work`, which goes on.
 * @template T
 * @param {AbortSignal | undefined} signal @param {Promise<T>} work
 * @returns {Promise<T>}
 */
export function unlessAborted(signal, work) {
  return new Promise((resolve, reject) => {
    const abort = () => reject(signal?.reason);
    if (signal?.aborted) abort();
    signal?.addEventListener("abort", abort);
    work.then(resolve, reject).finally(() => signal?.removeEventListener("abort", abort));
  });
}

/** Gives false if the signal cut it short. @param {number} ms @param {AbortSignal} signal */
export async function sleep(ms, signal) {
  let timer;
  await unlessAborted(signal, new Promise((resolve) => (timer = setTimeout(resolve, ms)))).catch(() => {});
  clearTimeout(timer);
  return !signal.aborted;
}

/** Up to a quarter longer, so that clients that were refused together do not return together. @param {number} ms */
export const jittered = (ms) => ms * (1 + Math.random() / 4);
