// The bridge, when Ethereum and its nodes misbehave.
// @ts-check

import { join } from "node:path";
import { useOwnCluster } from "./tools/cluster.mjs";

if (process.env.FLOTILLA_SECOND_PORT) {
  process.env.FLOTILLA_BRIDGE_CONTRACTS = join(import.meta.dirname, "../../contracts/bridge");
  await useOwnCluster("--bridge", "--slot-ms", "500", "--gateways", "1", "--hot", "3=8");
  await import("./bridge/ethereum.mjs");
}
