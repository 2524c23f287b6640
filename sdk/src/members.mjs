// The members of a `fallback` transport. viem begins every request at the first, and waits for one at a time.

import { shouldThrow } from "viem";

/** @import { Client, Transport } from "viem" */
/** @typedef {(call: any, options?: { retryCount: number }) => Promise<any>} Request */

/** With no fault, a gateway answers a send within this time. After that the next member is asked too. */
export const PATIENCE_MS = 1000;
/** So a member that is passed over is known to be silent by then. */
const SILENCE_MS = 0.9 * PATIENCE_MS;
const PROBE_INTERVAL_MS = 5000;

/** Those that have left a request unanswered, and answered none since, with the time of their next probe. @type {WeakMap<Request, number>} */
const silent = new WeakMap();

/**
 * A `fallback` transport repeats a request that fails, and reports only the last error. So a send goes to one member.
 * @param {{ request: Client["request"], transport?: Record<string, any> }} client
 * @returns {Client["request"][]}
 */
export function membersOf({ request, transport }) {
  /** @type {ReturnType<Transport>[] | undefined} */
  const members = transport?.transports;
  return members?.flatMap((member) => membersOf({ request: member.request, transport: member.value })) ?? [request];
}

/** The silent ones come last, and are probed now and then. @param {Request[]} members */
export function byHealth(members) {
  for (const member of members.filter((it) => (silent.get(it) ?? Infinity) <= performance.now())) {
    silent.set(member, performance.now() + PROBE_INTERVAL_MS);
    watched(member)({ method: "eth_chainId" }, { retryCount: 0 }).catch(() => {});
  }
  return members.toSorted((one, other) => Number(silent.has(one)) - Number(silent.has(other)));
}

/** The same member, whose silences are noted. @param {Request} member @returns {Request} */
export const watched = (member) => async (call, options) => {
  const noteSilence = () => silent.has(member) || silent.set(member, performance.now() + PROBE_INTERVAL_MS);
  const timer = setTimeout(noteSilence, SILENCE_MS);
  try {
    const result = await member(call, options);
    silent.delete(member);
    return result;
  } catch (error) {
    if (error instanceof Error && error.name === "TimeoutError") noteSilence();
    throw error;
  } finally {
    clearTimeout(timer);
  }
};

/**
 * The first result of a read. Each member is asked once the one before has failed, or has been slow.
 * @param {Request[]} members @param {unknown} call
 * @param {(error: unknown) => boolean} isAnswer whether an error is worth more than a wait for silent members
 * @returns {Promise<any>}
 */
export function askAny(members, call, isAnswer) {
  const [unasked, left] = [byHealth(members), new Set(members)];
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  let timer;
  /** @type {unknown} */
  let answer;
  const first = new Promise((resolve, reject) => {
    function askNext() {
      clearTimeout(timer);
      const member = unasked.shift();
      if (!member) return void (answer && reject(answer));
      timer = setTimeout(askNext, PATIENCE_MS);
      watched(member)(call, { retryCount: 0 }).then(resolve, (error) => {
        left.delete(member);
        if (isAnswer(error)) answer = error;
        if (shouldThrow(error)) reject(error);
        else if ([...left].every((it) => answer && silent.has(it))) reject(answer ?? error);
        else askNext();
      });
    }
    askNext();
  });
  return first.finally(() => (clearTimeout(timer), unasked.splice(0)));
}
