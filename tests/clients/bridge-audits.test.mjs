// What attesters sign and refuse when they hold no state. Slots are long enough for two reorgs of one.
// @ts-check

import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { useOwnCluster } from "./tools/cluster.mjs";

if (process.env.FLOTILLA_SECOND_PORT) {
  process.env.FLOTILLA_BRIDGE_CONTRACTS = join(import.meta.dirname, "../../contracts/bridge");
  const dir = mkdtempSync(join(tmpdir(), "flotilla-exports-"));
  process.on("exit", () => rmSync(dir, { recursive: true, maxRetries: 5 }));
  await useOwnCluster("--bridge", "--exports", `file://${dir}`, "--chains", "2", "--chain-nodes", "2", "--slot-ms", "1500", "--gateways", "1");
  await import("./bridge/attesters.mjs");
}
