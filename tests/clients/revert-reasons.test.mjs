// A receipt's `revertReason`, wherever the receipt comes from.
// @ts-check

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { concat, pad, slice, toHex } from "viem";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "2", "--chain-nodes", "2", "--gateways", "3", "--slot-ms", "200", "--state-slots", "32");
const { call, chainIds, leg, revertData, send, system } = await import("./contracts.mjs");
const { ask, eventually, failure, newUser, reached, rpc } = await import("./support.mjs");
const { restart, skip, urlAt } = await import("./tools/operator.mjs");

const [FULL, SENDING] = [0, 2];
const CHAIN_NODES = ["chain-0", "chain-1"];
/** Reverts with as many bytes of its input as the input's first word says, padded with zeros. */
const REVERTER = "0x67365f5f375f355ffd5f5260086018f3";

test("every gateway gives a failure's revert data, at once and after the chain nodes have dropped its block", { skip }, async (t) => {
  const [{ contractAddress: to }, user] = [await send(1, /** @type {any} */ ({ data: REVERTER })), await newUser(1)];
  /** @param {number} length @param {bigint} gas */
  const reverting = (length, gas = 2_000_000n, kept = length) => {
    const data = concat([toHex(length, { size: 32 }), toHex(randomBytes(1_100))]);
    const reason = kept ? slice(pad(data, { dir: "right", size: 200_000 }), 0, kept) : undefined;
    return { fields: { to, data, gas }, expected: ["0x0", reason, kept < length ? toHex(length) : undefined] };
  };
  const lost = call(system, "run", [leg(2, { to: user.address, data: "0x01" })]);
  const cases = [
    ...[0, 4, 1_023, 1_024, 1_025, 100_000].map((length) => reverting(length)),
    reverting(100_000, 200_000n, 20_000),
    { fields: lost, expected: ["0x0", revertData(system, "NoCode", ...chainIds(2), user.address), undefined] },
    { fields: call(system, "proxyOf", ...chainIds(2), to), expected: ["0x1", undefined, undefined] },
  ];
  /** @type {any[]} */
  const receipts = [];
  for (const gateway of [FULL, SENDING]) {
    for (const { fields, expected } of cases) {
      const { result, error } = await ask(urlAt(gateway, 1), "eth_sendRawTransactionSync", await user.sign(receipts.length, fields));
      assert.deepEqual([result?.status, result?.revertReason, result?.revertReasonLength], expected, error?.message);
      receipts.push(result);
    }
  }
  assert.match((await failure(1, "eth_call", lost, "latest")).message, /has no code on chain 7350002/);
  const assertUnchanged = async () => {
    for (const gateway of [FULL, SENDING]) {
      for (const receipt of receipts) {
        assert.deepEqual(await eventually(async () => (await ask(urlAt(gateway, 1), "eth_getTransactionReceipt", receipt.transactionHash)).result), receipt);
      }
    }
  };
  await assertUnchanged();

  const { blockNumber: last } = receipts.at(-1);
  const isStored = () => CHAIN_NODES.some((node) => existsSync(`${process.env.FLOTILLA_DIR}/data/${node}/store/blocks/${Number(last)}`));
  await eventually(isStored);
  const config = `${process.env.FLOTILLA_DIR}/config.toml`;
  writeFileSync(config, readFileSync(config, "utf8").replaceAll('role = "chain"\n', 'role = "chain"\nblocks_mib = 0\n'));
  for (const node of CHAIN_NODES) t.after(await restart(node));
  await reached("finalized", (await send(1, { to: user.address })).blockNumber + 40n);
  await eventually(() => !isStored());
  await assertUnchanged();
  assert.deepEqual((await rpc(1, "eth_getBlockReceipts", receipts[5].blockNumber))[Number(receipts[5].transactionIndex)], receipts[5]);
});
