// Foundry's tools, from their npm packages.
// @ts-check

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { readdirSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";

/** The binary itself: the packages' launcher does not pass on its exit code. @param {string} tool */
export function binary(tool) {
  const packages = join(import.meta.dirname, "node_modules/@foundry-rs");
  const native = readdirSync(packages).find((name) => name.startsWith(`${tool}-`)) ?? assert.fail(`no ${tool}`);
  return join(packages, native, "bin", tool);
}

/** On a free port. @param {string[]} options */
export async function startAnvil(...options) {
  const anvil = spawn(binary("anvil"), ["--port", "0", ...options], { stdio: ["ignore", "pipe", "inherit"] });
  let address;
  for await (const line of createInterface(anvil.stdout)) {
    if ((address = line.match(/^Listening on (.*)/)?.[1])) break;
  }
  anvil.stdout.resume();
  return { url: `http://${address ?? assert.fail("anvil did not start")}`, stop: () => void anvil.kill() };
}
