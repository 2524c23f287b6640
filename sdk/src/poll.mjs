// Follows a transaction by its hash. No failed read says anything of its outcome.

import { isHash } from "viem";
import { DroppedError, UnknownOutcomeError, untilProved } from "./errors.mjs";
import { findReceipt, getStatus, nodesOf } from "./gateway.mjs";
import { getTransactionStatus } from "./lookups.mjs";
import { PATIENCE_MS } from "./members.mjs";
import { defaultSignal, firstWithin, sleep } from "./waits.mjs";

/** @import { Client } from "viem" */
/** @import { Lookup, TransactionStatus } from "./lookups.mjs" */

/**
 * Its receipt, read after it has reached one of `states`.
 * @param {Client} client @param {Lookup} lookup @param {TransactionStatus["state"][]} states
 */
export const pollReceipt = (client, lookup, states) => untilProved({ hash: lookup.hash }, () => poll(client, lookup, states));

/** @param {Client} client @param {Lookup} lookup @param {TransactionStatus["state"][]} states */
async function poll(client, { hash, signal = defaultSignal() }, states) {
  if (!isHash(hash)) throw new TypeError(`${hash} is not a transaction's hash`);
  /** The slot by which another transaction took its nonce. A reorg can undo that until the slot is final. */
  let droppedBy = Infinity;
  let cause;
  const nodes = nodesOf(client);
  let turn = 0;
  do {
    const node = nodes[turn % nodes.length];
    let finalSlot = -1;
    try {
      if (droppedBy < Infinity) ({ finalSlot } = await getStatus(node, signal));
      // Each round of the nodes is given longer, in case all are slow.
      const patience = nodes.length > 1 ? PATIENCE_MS * Math.min(1 + Math.floor(turn / nodes.length), 10) : Infinity;
      const status = await firstWithin(patience, [getTransactionStatus(node, { hash, signal })]);
      if (!status) throw new Error("the node did not answer in time");
      const { state, searchedThrough } = status;
      const receipt = states.includes(state) && (await findReceipt(node, hash, status, signal));
      if (receipt) return receipt;
      cause = new Error(`its state is "${state}"${receipt === false ? "" : ", but it has no receipt on this chain"}`);
      // A follower that has lost its gateway would say so for ever.
      if (state === "unknown") turn++;
      if (state !== "dropped") droppedBy = Infinity;
      else if (droppedBy <= finalSlot) throw new DroppedError({ hash });
      else if (droppedBy === Infinity) {
        const { openSlot, follows } = await getStatus(node, signal);
        // A follower at the same URL may not have reached the drop that a gateway told of.
        if (!follows || searchedThrough !== undefined) droppedBy = openSlot;
      }
    } catch (error) {
      if (error instanceof DroppedError) throw error;
      cause = error;
      turn++;
    }
  } while (await sleep(client.pollingInterval, signal));
  throw new UnknownOutcomeError({ hash, cause });
}
