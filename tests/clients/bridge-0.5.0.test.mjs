// @ts-check

import { testOldBridge } from "./bridge/old.mjs";

if (process.env.FLOTILLA_SECOND_PORT) await testOldBridge("0.5.0", 2);
