// Every case that applies, with its faults, on the contracts that 0.5.0 deployed.
// @ts-check

import { join } from "node:path";
import { build } from "./bridge/old.mjs";
import { useOwnCluster } from "./tools/cluster.mjs";

if (process.env.FLOTILLA_SECOND_PORT) {
  process.env.FLOTILLA_BRIDGE_CONTRACTS = build("0.5.0", 2);
  await useOwnCluster("--bridge", "--slot-ms", "500", "--gateways", "1", "--alloc", `9=${join(import.meta.dirname, "bridge/delegated.json")}`);
  await import("./bridge/network.mjs");
  // `bridge deploy` takes only today's.
  process.env.FLOTILLA_BRIDGE_CONTRACTS = join(import.meta.dirname, "../../contracts/bridge");
  await import("./bridge/cases.mjs");
}
