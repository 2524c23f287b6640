// A gateway that can serve no sends is not ready, so a load balancer passes it over.
// @ts-check

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, readdirSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { createConnection, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "2");
const { ask, eventually, newUser } = await import("./support.mjs");
const { skip, urlAt } = await import("./tools/operator.mjs");
const { FLOTILLA_BINARY: binary = "", FLOTILLA_DIR: dir = "" } = process.env;

/**
 * Starts gateway 1 again, with a proxy before each builder and log node. Gives its `/ready`.
 * @param {import("node:test").TestContext} t @param {(name: string) => boolean} isCut
 */
async function behindProxies(t, isCut) {
  let config = readFileSync(join(dir, "config.toml"), "utf8");
  for (const [whole, start, name, port] of config.matchAll(/(name = "((?:builder|log)-\d)"\n.*\n.*\nport = )(\d+)/g)) {
    const proxy = createServer((near) => {
      const far = createConnection(Number(port), "127.0.0.1");
      for (const [from, to] of [[near, far], [far, near]]) {
        from.setNoDelay().on("error", () => {}).on("close", () => to.destroy());
        from.on("data", (bytes) => (isCut(name) ? from.destroy() : to.write(bytes)));
      }
    });
    await once(proxy.listen(0, "127.0.0.1").unref(), "listening");
    config = config.replace(whole, start + /** @type {import("node:net").AddressInfo} */ (proxy.address()).port);
  }
  const own = mkdtempSync(join(tmpdir(), "flotilla-gateway-"));
  writeFileSync(join(own, "config.toml"), config);
  for (const name of readdirSync(dir)) if (name !== "config.toml") symlinkSync(join(dir, name), join(own, name));

  const { pid, metrics } = JSON.parse(readFileSync(join(dir, "cluster.json"), "utf8")).nodes.find((/** @type {any} */ node) => node.name === "gateway-1");
  process.kill(pid, "SIGKILL");
  await eventually(() => !existsSync(`/proc/${pid}`));
  const gateway = spawn(binary, ["node", "--dir", own, "--name", "gateway-1"], { stdio: "ignore" });
  t.after(() => {
    gateway.kill("SIGKILL");
    rmSync(own, { recursive: true });
  });
  return () => fetch(metrics.replace("/metrics", "/ready")).then(({ status }) => status, () => undefined);
}

test("a gateway is not ready while it is cut off from only the builder, or only the log's leader", { skip }, async (t) => {
  let cut = "";
  const ready = await behindProxies(t, (name) => name === cut);
  const { sign } = await newUser(1);
  for (const [nonce, role] of ["active_builder", "log_leader"].entries()) {
    await eventually(async () => (await ready()) === 200);
    // The role may move meanwhile.
    await eventually(async () => {
      cut = await promisify(execFile)(binary, ["status", "--dir", dir, "--json"]).then(({ stdout }) => JSON.parse(stdout)[role], () => cut);
      return (await ready()) === 503;
    });
    const raw = await sign(nonce);
    const send = () => ask(urlAt(1, 1), "eth_sendRawTransactionSync", raw, 1_000, { resend: true });
    // With no log it cannot tell that these bytes have not executed before.
    const { code, data } = (await send()).error ?? {};
    assert.deepEqual([code, data?.reason], role === "log_leader" ? [4, "not_ready"] : [5, undefined], role);
    cut = "";
    await eventually(async () => (await send()).result);
  }
});
