// @ts-check

import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { useOwnCluster } from "../tools/cluster.mjs";

/** Runs every case on a new cluster. @param {string} contracts a built contracts/bridge @param {boolean} isOld if it is 0.4.0's */
export async function testBridge(contracts, isOld) {
  process.env.FLOTILLA_BRIDGE_CONTRACTS = contracts;
  await useOwnCluster("--bridge", "--slot-ms", "500", "--gateways", "1", "--alloc", `9=${join(import.meta.dirname, "delegated.json")}`);
  if (isOld) {
    const file = `${process.env.FLOTILLA_DIR}/bridge.json`;
    writeFileSync(file, JSON.stringify({ ...JSON.parse(readFileSync(file, "utf8")), version: undefined }));
    const { without } = await import("./network.mjs");
    await without(["relayer", ...[0, 1, 2, 3, 4].map((number) => `attester-${number}`)], async () => {});
  }
  await import("./cases.mjs");
}
