// Time on Ethereum, and what takes a checkpoint.
// @ts-check

import assert from "node:assert/strict";
import { eventually } from "../support.mjs";
import { anvil, flotilla, portal } from "./network.mjs";

/** @param {number} days */
export async function wait(days) {
  await anvil("evm_increaseTime", days * 86_400);
  await anvil("evm_mine");
}

export const checkpoint = async () => portal.read("checkpoints", [await portal.read("lastCheckpoint")]);

/** @param {string} hash @param {string[]} flags */
export const claim = (hash, flags) =>
  eventually(() => flotilla("bridge", "claim", hash, ...flags).catch(({ stderr }) => assert.match(stderr, /is not final|no checkpoint/)));
