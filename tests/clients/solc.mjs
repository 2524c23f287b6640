#!/usr/bin/env node
// Stands in for the solc binary, so that forge compiles with the npm package and downloads nothing.
// @ts-check

import { text } from "node:stream/consumers";
import solc from "solc";

if (process.argv.includes("--version")) console.log(`Version: ${solc.version()}`);
else console.log(solc.compile(await text(process.stdin)));
