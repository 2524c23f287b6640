// The bridge, between a cluster of its own and a real anvil.
// @ts-check

import { join } from "node:path";
import { useOwnCluster } from "./tools/cluster.mjs";

if (process.env.FLOTILLA_SECOND_PORT) {
  process.env.FLOTILLA_BRIDGE_CONTRACTS = join(import.meta.dirname, "../../contracts/bridge");
  await useOwnCluster("--bridge", "--slot-ms", "500", "--gateways", "1", "--alloc", `9=${join(import.meta.dirname, "bridge/delegated.json")}`);
  await import("./bridge/cases.mjs");
}
