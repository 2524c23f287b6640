// @ts-check

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after } from "node:test";

/**
 * Under `run --start`, gives this file a cluster of its own, beside the shared one.
 * Call it before importing support.mjs. @param {string[]} options of `flotilla up`
 */
export async function useOwnCluster(...options) {
  const { FLOTILLA_BINARY: binary, FLOTILLA_SECOND_PORT: port } = process.env;
  if (!binary) return;
  const dir = mkdtempSync(join(tmpdir(), "flotilla-cluster-"));
  const cluster = spawn(binary, ["up", "--dir", join(dir, "net"), "--port", `${port}`, ...options], { stdio: ["ignore", "pipe", "inherit"] });
  const closed = once(cluster, "close");
  after(async () => {
    cluster.kill();
    await closed;
    rmSync(dir, { recursive: true });
  });
  for await (const line of createInterface(cluster.stdout)) {
    if (!line.startsWith("ready")) continue;
    process.env.FLOTILLA_GATEWAY = `http://127.0.0.1:${port}`;
    process.env.FLOTILLA_DIR = join(dir, "net");
    return void cluster.stdout.resume();
  }
  assert.fail("the cluster did not start");
}
