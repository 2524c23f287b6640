// The expiry that a transaction signs. Once a final block is past it, no copy can execute, whoever holds one.

import { isAddressEqual, toHex } from "viem";
import { read } from "./gateway.mjs";
import { PATIENCE_MS } from "./members.mjs";
import { cached, firstWithin, sleep, unlessAborted } from "./waits.mjs";

/** @import { AccessList, Client } from "viem" */

const EXPIRY_ADDRESS = "0x000000000000000000000000000000000000f109";
/** It outlasts a fault, and leaves finality time to pass it within the default signal. */
export const LIFETIME_MS = 30_000;
const FINALITY_POLL_MS = 500;
const CLOCK_FRESH_MS = 1000;
/** It outlasts a silent member of a `fallback`. */
const FIRST_CLOCK_WAIT_MS = 2 * PATIENCE_MS;

/** @param {bigint} atMs @returns {AccessList[number]} */
export const expiryItem = (atMs) => ({ address: EXPIRY_ADDRESS, storageKeys: [toHex(atMs, { size: 32 })] });

/** In Unix milliseconds, or `Infinity`. @param {AccessList} accessList */
export const expiryIn = (accessList) =>
  Math.min(...accessList.filter(({ address }) => isAddressEqual(address, EXPIRY_ADDRESS)).flatMap(({ storageKeys }) => storageKeys.map(Number)));

/**
 * Gives a function that tells how far this machine's clock is behind the network's time. Only its first calls wait for a
 * read, and not for long. Later ones have the last result.
 * @param {Client} client
 */
export function clockWatch(client) {
  let behindMs = 0;
  const refresh = cached(CLOCK_FRESH_MS, async () => {
    const header = await read(client, "eth_getHeaderByNumber", ["latest"]).catch(() => undefined);
    if (header) behindMs = Math.max(0, Number(header.timestamp) * 1000 - Date.now());
  });
  /** @type {Promise<unknown> | undefined} */
  let first;
  return async () => {
    const refreshed = refresh();
    await (first ??= firstWithin(FIRST_CLOCK_WAIT_MS, [refreshed]));
    return behindMs;
  };
}

/**
 * Gives a function that waits until a final block seems to be past a time, or the signal aborts. All waits share one poll.
 * @param {Client} client
 */
export function finalityWatch(client) {
  const finalMs = cached(FINALITY_POLL_MS, () => read(client, "eth_getHeaderByNumber", ["finalized"]).then(({ timestamp }) => Number(timestamp) * 1000));
  // If the poll fails, the send's own reads find out.
  return async (/** @type {number} */ atMs, /** @type {AbortSignal} */ signal) => {
    while ((await unlessAborted(signal, finalMs()).catch(() => Infinity)) < atMs && (await sleep(FINALITY_POLL_MS, signal)));
  };
}
