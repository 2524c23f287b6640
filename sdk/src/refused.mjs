// What became of calls that were reported as refused.
//
// A refusal speaks for one send. A proxy that repeats sends may have left another copy with another gateway.

import { keccak256, stringify, toHex } from "viem";
import { findReceipt } from "./gateway.mjs";

/** @import { Client, Hash, Hex } from "viem" */
/** @import { Call } from "./declare.mjs" */
/** @typedef {{ id: Hash, nonce: number, raw: Hex }} Refused */

const REMEMBERED = 4096;

/** Oldest first. @type {Set<Refused>} */
const refused = new Set();

/** It is the same for a call and its retry. @param {string} sender @param {Call} call */
export const idOf = (sender, { to, data = "0x", value = 0n, authorizationList = [] }) =>
  keccak256(toHex(stringify([sender, to, data, value, authorizationList]).toLowerCase()));

/** @param {Refused} send */
export function noteRefused(send) {
  const [oldest] = refused.add(send);
  if (refused.size > REMEMBERED) refused.delete(oldest);
}

/**
 * A refused send of this call that has executed after all. Each is given once.
 * One whose nonce is still free can do no harm, because the retry takes that same nonce.
 * @param {Client} client @param {Hash} id @param {number} nextNonce @param {AbortSignal} signal
 */
export async function claimExecuted(client, id, nextNonce, signal) {
  for (const send of refused) {
    if (send.id !== id || send.nonce >= nextNonce) continue;
    const receipt = await findReceipt(client, keccak256(send.raw), signal);
    refused.delete(send);
    if (receipt) return { raw: send.raw, receipt };
  }
}
