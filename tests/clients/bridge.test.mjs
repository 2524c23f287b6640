// The bridge, between a cluster of its own and a real anvil.
// @ts-check

import { join } from "node:path";
import { testBridge } from "./bridge/suite.mjs";

if (process.env.FLOTILLA_SECOND_PORT) await testBridge(join(import.meta.dirname, "../../contracts/bridge"), false);
