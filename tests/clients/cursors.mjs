// Log cursors as earlier releases made them.
// @ts-check

import { blake3 } from "@noble/hashes/blake3";
import { concat, hexToBytes, stringToBytes, toHex } from "viem";

/**
 * A cursor for one address, without the last `bytes` of its body, which name its entry and how it began.
 * @param {string} cursor @param {number[]} chains their set, encoded @param {string | null | undefined} address @param {number} bytes
 */
export function asFromRelease040(cursor, chains, address, bytes) {
  /** @param {string} domain @param {(number[] | Uint8Array)[]} fields */
  const digest = (domain, ...fields) => blake3(concat([[1, domain.length], stringToBytes(domain), ...fields].map((it) => Uint8Array.from(it))));
  const body = hexToBytes(/** @type {import("viem").Hex} */ (cursor)).slice(0, -8 - bytes);
  const scope = digest("log cursor 1", chains, [1, 20], hexToBytes(/** @type {import("viem").Hex} */ (address)), [0, 0, 0, 0]);
  return toHex(concat([body, digest("log cursor", [32], scope, [32], blake3(body)).slice(0, 8)]));
}
