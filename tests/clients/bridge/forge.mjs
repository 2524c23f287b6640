// What a thief does with three attesters' keys.
// @ts-check

import { concat, encodeAbiParameters, keccak256, toHex } from "viem";
import { eventually, rpc } from "../support.mjs";
import { ATTESTERS, accountOf, config, portal } from "./network.mjs";
import { checkpoint } from "./waits.mjs";

const [CHECKPOINT] = /** @type {any} */ (portal.abi.find((item) => item.type === "function" && item.name === "post")).inputs;

/** Gives a function that posts a checkpoint which three attesters' keys have signed. No relayer may be running. @param {object} change */
export async function forge(change) {
  const [slot, delivered, served, withdrawals, recordHash, stateRoots, queueHash, withdrawalRoot] = await checkpoint();
  await eventually(async () => (await (await fetch(`${config.attesters[4]}/slot`)).json()) > slot);
  const forged = { slot: slot + 1n, delivered, served, withdrawals, recordHash, stateRoots, queueHash, withdrawalRoot, ...change };
  const signed = ["flotilla.checkpoint", await portal.read("id"), await portal.read("round"), forged];
  const hash = keccak256(encodeAbiParameters([...["string", "bytes32", "uint256"].map((type) => ({ type })), CHECKPOINT], signed));
  const signers = ATTESTERS.slice(0, 3).map(accountOf).sort((a, b) => (BigInt(a.address) < BigInt(b.address) ? -1 : 1));
  const signatures = await Promise.all(signers.map((signer) => signer.sign({ hash })));
  return () => portal.write("post", [forged, signatures]);
}

/** The true record and roots of the slot that `forge` names. */
export async function nextRecord() {
  const slot = (await checkpoint())[0] + 1n;
  await eventually(async () => BigInt((await rpc(1, "eth_getBlockByNumber", "finalized", false)).number) >= slot);
  const { hash: recordHash, blocks } = await rpc(1, "flotilla_getSlot", toHex(slot));
  return { recordHash, stateRoots: keccak256(concat(blocks.map((/** @type {any} */ block) => block.stateRoot))) };
}
