// Ponder at the head of 64 chains, with slots of the default length.
// @ts-check

import assert from "node:assert/strict";
import { test } from "node:test";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "64");
const { call, leg, send, system } = await import("./contracts.mjs");
const { chainId, eventually, httpUrl, reached } = await import("./support.mjs");
const { skip } = await import("./tools/operator.mjs");
const { startPonder } = await import("./tools/ponder.mjs");

const CHAINS = Array.from({ length: 64 }, (_, index) => index + 1);
const PAYEE = "0x000000000000000000000000000000000000beef";

test("Ponder sees payments on 64 chains that are made while it follows them", { skip }, async (t) => {
  /** @param {bigint} value */
  const payEverywhere = (value) => send(1, call(system, "run", CHAINS.map((chain) => leg(chain, { to: PAYEE, value }))));
  const { blockNumber } = await payEverywhere(1n);
  await reached("latest", blockNumber);
  const chains = Object.fromEntries(CHAINS.map((chain) => [`chain${chain}`, { id: chainId(chain), rpc: httpUrl(chain) }]));
  const { rows } = await startPonder(t, "ponder-deposits", { CHAINS: JSON.stringify(chains), PAYEE, START_BLOCK: `${blockNumber}` });
  /** @param {number} count */
  const seen = (count) => eventually(() => rows().then((all) => (all.length >= count ? all : undefined)));
  await seen(64);
  await payEverywhere(2n);
  const expected = CHAINS.flatMap((chain) => [1, 2].map((amount) => [chainId(chain), amount]));
  assert.deepEqual((await seen(128)).map((row) => [row.chainId, row.amount]).sort(), expected);
});
