// Time on Ethereum, and what takes a checkpoint.
// @ts-check

import assert from "node:assert/strict";
import { FAUCET, connect, eventually } from "../support.mjs";
import { anvil, flotilla, portal } from "./network.mjs";

/** @param {number} seconds */
export const pass = (seconds) => anvil("evm_increaseTime", seconds).then(() => anvil("evm_mine"));

/** @param {number} days */
export const wait = (days) => pass(days * 86_400);

/** Tries one, and gives "paid" or the reason for its refusal. @returns {Promise<string>} */
const payment = () =>
  connect(1, FAUCET).sendTransactionSync({ to: FAUCET.address }).then(() => "paid", (error) => error.walk().data?.reason ?? Promise.reject(error));

/** A refusal for load says nothing, so it tries again. */
export const refusesPayments = async () => (await eventually(() => payment().then((it) => ["paid", "paused"].includes(it) && it))) === "paused";

export const takesPayments = async () => !(await refusesPayments());

export const checkpoint = async () => portal.read("checkpoints", [await portal.read("lastCheckpoint")]);

/** @param {string} hash @param {string[]} flags */
export const claim = (hash, flags) =>
  eventually(() => flotilla("bridge", "claim", hash, ...flags).catch(({ stderr }) => assert.match(stderr, /is not final|no checkpoint/)));
