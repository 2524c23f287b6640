// Slots are short, so that a snapshot soon comes.
// @ts-check

import { join } from "node:path";
import { useOwnCluster } from "./tools/cluster.mjs";

if (process.env.FLOTILLA_SECOND_PORT) {
  process.env.FLOTILLA_BRIDGE_CONTRACTS = join(import.meta.dirname, "../../contracts/bridge");
  await useOwnCluster("--bridge", "--chains", "1", "--chain-nodes", "2", "--slot-ms", "100", "--gateways", "1");
  await import("./bridge/pruned.mjs");
}
