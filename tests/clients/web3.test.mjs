// @ts-check

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { Counter, httpUrl, newUser } from "./support.mjs";

test("web3.py deploys, estimates, sends, waits, reads, filters, batches and subscribes", async () => {
  const [python, script] = [".venv/bin/python", "web3_scenario.py"].map((path) => join(import.meta.dirname, path));
  const { stdout } = await promisify(execFile)(python, [script, httpUrl(4), (await newUser(4)).key, JSON.stringify(Counter)]);
  assert.equal(stdout.trim(), "passed");
});
