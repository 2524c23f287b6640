// @ts-check

import { join } from "node:path";
import { useOwnCluster } from "./tools/cluster.mjs";

if (process.env.FLOTILLA_SECOND_PORT) {
  process.env.FLOTILLA_BRIDGE_CONTRACTS = join(import.meta.dirname, "../../contracts/bridge");
  await useOwnCluster("--bridge", "--bridge-delay-s", "3600", "--chains", "2", "--chain-nodes", "2", "--slot-ms", "500", "--gateways", "1");
  await import("./bridge/other-history.mjs");
}
