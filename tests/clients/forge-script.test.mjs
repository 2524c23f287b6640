// A network that `up` makes on a machine with Foundry.
// @ts-check

import { delimiter, join } from "node:path";
import { test } from "node:test";
import { useOwnCluster } from "./tools/cluster.mjs";

process.env.PATH = [join(import.meta.dirname, "node_modules/.bin"), process.env.PATH].join(delimiter);
await useOwnCluster("--chains", "3", "--chain-nodes", "2", "--slot-ms", "500");
const { runScript } = await import("./tools/forge-script.mjs");

test("forge script makes a salted creation with no option", { skip: !process.env.FLOTILLA_BINARY && "no binary was given" }, async (t) => {
  await runScript(t);
});
