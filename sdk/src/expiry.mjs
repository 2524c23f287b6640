// The expiry that a transaction signs. Once a final block is past it, no copy can execute, whoever holds one.

import { isAddressEqual, toHex } from "viem";
import { read } from "./gateway.mjs";

/** @import { AccessList, Client } from "viem" */

const EXPIRY_ADDRESS = "0x000000000000000000000000000000000000f109";
/** It outlasts a fault, and leaves finality time to pass it within the default signal. */
const LIFETIME_MS = 30_000;

/** @param {bigint} atMs @returns {AccessList[number]} */
export const expiryItem = (atMs) => ({ address: EXPIRY_ADDRESS, storageKeys: [toHex(atMs, { size: 32 })] });

/** In Unix milliseconds, or `Infinity`. @param {AccessList} accessList */
export const expiryIn = (accessList) =>
  Math.min(...accessList.filter(({ address }) => isAddressEqual(address, EXPIRY_ADDRESS)).flatMap(({ storageKeys }) => storageKeys.map(Number)));

/**
 * Reads the network's time, and gives a function for the default expiry. Either that time or this machine's may be behind.
 * @param {Client} client @param {AbortSignal} signal
 */
export async function readDefaultExpiry(client, signal) {
  const header = await read(client, "eth_getHeaderByNumber", ["latest"], signal).catch(() => undefined);
  return () => BigInt(Math.max(Date.now(), Number(header?.timestamp ?? 0) * 1000) + LIFETIME_MS);
}
