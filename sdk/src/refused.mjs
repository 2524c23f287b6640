// What became of calls that were reported as refused.
//
// A refusal speaks for one send. A proxy that repeats sends may have left another copy with another gateway.

import { keccak256, stringify, toHex } from "viem";
import { fateOnceUsed, findReceipt, nodesOf, read } from "./gateway.mjs";

/** @import { Address, Client, Hash, Hex } from "viem" */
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

/** @param {Hash} id */
export const wasRefused = (id) => [...refused].some((send) => send.id === id);

/**
 * A refused send of this call that has executed after all. Each is given once.
 * One whose nonce is still free can do no harm, because the retry takes that same nonce.
 * It gives "pending" while a send waits with one's nonce, since that may be the hidden copy.
 * @param {Client} client @param {{ id: Hash, signer: Address, nextNonce: number }} retry @param {AbortSignal} signal
 */
export async function claimExecuted(client, { id, signer, nextNonce }, signal) {
  for (const send of refused) {
    if (send.id !== id || send.nonce >= nextNonce) continue;
    const fate = await fateOf(client, signer, send, signal);
    if (fate === "pending") return fate;
    refused.delete(send);
    if (fate !== "dropped") return { raw: send.raw, receipt: fate };
  }
  // A follower calls a nonce free until its use is final. Only the first is looked up, since there may be thousands.
  const first = [...refused].find((send) => send.id === id);
  const receipt = first && (await findReceipt(client, keccak256(first.raw), signal).catch(() => undefined));
  if (receipt && refused.delete(first)) return { raw: first.raw, receipt };
}

/**
 * A missing receipt counts only if the same node has already executed that nonce.
 * @param {Client} client @param {Address} signer @param {Refused} send @param {AbortSignal} signal
 */
async function fateOf(client, signer, { nonce, raw }, signal) {
  const [nodes, failures] = [nodesOf(client), /** @type {unknown[]} */ ([])];
  for (const node of nodes) {
    try {
      if (Number(await read(node, "eth_getTransactionCount", [signer, "latest"], signal)) <= nonce) return "pending";
      const fate = await fateOnceUsed(node, keccak256(raw), signal);
      if (fate) return fate;
    } catch (error) {
      failures.push(error);
    }
  }
  if (failures.length < nodes.length) return "pending";
  throw failures.at(-1);
}
