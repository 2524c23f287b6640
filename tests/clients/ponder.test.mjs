// @ts-check

import assert from "node:assert/strict";
import { test } from "node:test";
import { useOwnCluster } from "./tools/cluster.mjs";

// Ponder asks for the traces of blocks that are long final, and the shared cluster keeps those for only seconds.
await useOwnCluster("--chains", "2", "--slot-ms", "400", "--state-slots", "4096");
const { call, declaring, deploy, leg, reverted, send, system } = await import("./contracts.mjs");
const { Counter, calldata, chainId, eventually, httpUrl, newCounter, reached } = await import("./support.mjs");
const { startPonder } = await import("./tools/ponder.mjs");

/** Ponder backfills blocks that are older than this, and follows the rest live. */
const PONDER_FINALITY = 30n;

test("Ponder backfills and follows call traces and logs, those that came from another chain too", async (t) => {
  const [counter, caller] = [(await deploy([1, 2], Counter)).address, await newCounter(1)];
  /** @param {bigint} amount */
  const fromAfar = (amount) => ({ to: caller, data: calldata("addBoth", chainId(2), counter, 1n, amount), accessList: declaring(2) });
  const first = await send(2, { to: counter, data: calldata("add", 1n) });
  await reached("latest", (await send(1, fromAfar(2n))).blockNumber + PONDER_FINALITY);

  const env = { RPC_URL: httpUrl(2), CHAIN_ID: `${chainId(2)}`, COUNTER: counter, START_BLOCK: `${first.blockNumber}` };
  const ponder = await startPonder(t, "ponder", env);
  await reverted(1, fromAfar(13n));
  await send(1, fromAfar(3n));
  // Chain 1 has a counter at the same address, whose calls are not this one's.
  await send(1, call(system, "run", [leg(1, { to: counter, data: calldata("add", 50n) }), leg(2, { to: counter, data: calldata("add", 4n) })]));

  const seen = await eventually(async () => {
    /** @type {{ kind: string, amount: number, count: number }[]} */
    const rows = await ponder.rows();
    return rows.some(({ amount }) => amount === 4) ? rows : undefined;
  });
  for (const wanted of ["call", "log"]) {
    assert.deepEqual(seen.filter(({ kind }) => kind === wanted).map(({ amount, count }) => [amount, count]), [[1, 1], [2, 3], [3, 6], [4, 10]], wanted);
  }
});
