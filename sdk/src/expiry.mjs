// The expiry that a transaction signs. Once a final block is past it, no copy can execute, whoever holds one.

import { isAddressEqual, toHex } from "viem";
import { read } from "./gateway.mjs";
import { cached, sleep, unlessAborted } from "./waits.mjs";

/** @import { AccessList, Client } from "viem" */

const EXPIRY_ADDRESS = "0x000000000000000000000000000000000000f109";
/** It outlasts a fault, and leaves finality time to pass it within the default signal. */
export const LIFETIME_MS = 30_000;
const FINALITY_POLL_MS = 500;

/** @param {bigint} atMs @returns {AccessList[number]} */
export const expiryItem = (atMs) => ({ address: EXPIRY_ADDRESS, storageKeys: [toHex(atMs, { size: 32 })] });

/** In Unix milliseconds, or `Infinity`. @param {AccessList} accessList */
export const expiryIn = (accessList) =>
  Math.min(...accessList.filter(({ address }) => isAddressEqual(address, EXPIRY_ADDRESS)).flatMap(({ storageKeys }) => storageKeys.map(Number)));

/**
 * Reads the network's time, and gives a function that adds to a time of this machine's as much as that is behind.
 * @param {Client} client @param {AbortSignal} signal
 */
export async function readClock(client, signal) {
  const header = await read(client, "eth_getHeaderByNumber", ["latest"], signal).catch(() => undefined);
  const behindMs = Math.max(0, Number(header?.timestamp ?? 0) * 1000 - Date.now());
  return (/** @type {number} */ localMs) => localMs + behindMs;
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
