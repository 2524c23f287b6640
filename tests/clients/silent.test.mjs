// Connections that say nothing, to nodes that may open only 1,024 files.
// @ts-check

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, readdirSync } from "node:fs";
import { createConnection } from "node:net";
import { test } from "node:test";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "2", "--slot-ms", "500");
const { eventually, newUser } = await import("./support.mjs");
const { pidsOf, skip } = await import("./tools/operator.mjs");

test("silent connections to any node's ports take few of its files, and are closed", { skip }, async () => {
  const specs = readFileSync(`${process.env.FLOTILLA_DIR}/config.toml`, "utf8").split("[[");
  let open = 0;
  for (const name of ["log-0", "chain-0", "builder-0", "verifier-0", "gateway-0"]) {
    const [[pid], spec] = [pidsOf(name), specs.find((spec) => spec.includes(`name = "${name}"`)) ?? ""];
    const ports = [...spec.matchAll(/^(?:metrics_)?port = (\d+)/gm)].map(([, port]) => Number(port));
    const files = () => readdirSync(`/proc/${pid}/fd`).length;
    const before = files();
    execFileSync("prlimit", [`--pid=${pid}`, "--nofile=1024:"]);
    assert.equal(ports.length, 2);
    for (let wave = 0; wave < 8; wave++) {
      /** @param {number} port */
      const connect = (port) => new Promise((done) => (open++, createConnection(port, "127.0.0.1").on("connect", done).on("error", done).on("close", () => open--)));
      await Promise.all(Array(50).fill(ports).flat().map(connect));
      assert.ok(files() - before < 256, `${name} has ${files()} files open`);
    }
  }
  await eventually(() => open === 0);
  await newUser(1);
});
