// What the bridge's commands say. Slots are long enough to reorg one before it is final.
// @ts-check

import { join } from "node:path";
import { useOwnCluster } from "./tools/cluster.mjs";

if (process.env.FLOTILLA_SECOND_PORT) {
  process.env.FLOTILLA_BRIDGE_CONTRACTS = join(import.meta.dirname, "../../contracts/bridge");
  await useOwnCluster("--bridge", "--chains", "2", "--chain-nodes", "2", "--slot-ms", "1500", "--gateways", "1");
  await import("./bridge/outcomes.mjs");
}
