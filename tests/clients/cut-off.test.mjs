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
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "2");
const { ask, eventually, newUser, rpc } = await import("./support.mjs");
const { skip, urlAt } = await import("./tools/operator.mjs");
const { FLOTILLA_BINARY: binary = "", FLOTILLA_DIR: dir = "" } = process.env;

/** A copy of the cluster's directory that has this config. @param {string} config */
function dirWith(config) {
  const own = mkdtempSync(join(tmpdir(), "flotilla-config-"));
  writeFileSync(join(own, "config.toml"), config);
  for (const name of readdirSync(dir)) if (name !== "config.toml") symlinkSync(join(dir, name), join(own, name));
  return own;
}

/** Once gateway 1's is killed, a busy machine soon gives its id to another program. */
let cutsByReset = false;
let hasFirstProcess = true;

/**
 * Starts gateway 1 again, with a proxy before each builder and log node. Gives its `/ready`.
 * @param {import("node:test").TestContext} t @param {(name: string) => boolean} isCut
 * @param {(name: string) => number} lagMs how late that node's bytes reach the gateway
 */
async function behindProxies(t, isCut, lagMs = () => 0) {
  let config = readFileSync(join(dir, "config.toml"), "utf8");
  for (const [whole, start, name, port] of config.matchAll(/(name = "((?:builder|log)-\d)"\n.*\n.*\nport = )(\d+)/g)) {
    const proxy = createServer((near) => {
      const far = createConnection(Number(port), "127.0.0.1");
      for (const [from, to] of [[near, far], [far, near]]) {
        from.setNoDelay().on("error", () => {}).on("close", () => to.destroy());
        let written = Promise.resolve();
        from.on("data", (bytes) => {
          if (isCut(name) && cutsByReset) return void from.destroy();
          // A link that garbles is the one kind of cut that no voter is asked to bypass.
          if (isCut(name)) return void (near.writableEnded || near.end(Buffer.alloc(64)));
          const lag = from === far ? lagMs(name) : 0;
          written = Promise.all([written, lag && sleep(lag)]).then(() => void to.write(bytes));
        });
      }
    });
    await once(proxy.listen(0, "127.0.0.1").unref(), "listening");
    config = config.replace(whole, start + /** @type {import("node:net").AddressInfo} */ (proxy.address()).port);
  }
  const own = dirWith(config);

  const { pid, metrics } = JSON.parse(readFileSync(join(dir, "cluster.json"), "utf8")).nodes.find((/** @type {any} */ node) => node.name === "gateway-1");
  if (hasFirstProcess) {
    hasFirstProcess = false;
    process.kill(pid, "SIGKILL");
    await eventually(() => !existsSync(`/proc/${pid}`));
  }
  const gateway = spawn(binary, ["node", "--dir", own, "--name", "gateway-1"], { stdio: "ignore" });
  t.after(async () => {
    gateway.kill("SIGKILL");
    await once(gateway, "exit");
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

  await t.test("and sends through a voter if its link to the builder resets", async () => {
    [cutsByReset, cut] = [true, JSON.parse((await promisify(execFile)(binary, ["status", "--dir", dir, "--json"])).stdout).active_builder];
    const raw = await sign(2);
    await eventually(async () => (await ask(urlAt(1, 1), "eth_sendRawTransactionSync", raw, 1_000, { resend: true })).result);
  });
});

test("the builder's refusals arrive though all that it says takes over two seconds", { skip }, async (t) => {
  let slowedAt = Infinity;
  // A link that slowed at once would fall silent, and be bypassed through a voter.
  const lag = () => Math.min(Math.max(0, performance.now() - slowedAt) / 2, 2_200);
  const ready = await behindProxies(t, () => false, (name) => (name.startsWith("builder") ? lag() : 0));
  const { sign } = await newUser(1);
  await eventually(async () => (await ready()) === 200);
  slowedAt = performance.now();
  await eventually(() => lag() === 2_200);
  for (const value of [10n ** 30n, 10n ** 31n]) {
    const sentAt = performance.now();
    const { error } = await ask(urlAt(1, 1), "eth_sendRawTransactionSync", await sign(0, { value }), 10_000, { resend: true });
    t.diagnostic(`${error?.message}, after ${Math.round(performance.now() - sentAt)} ms`);
    assert.ok([-32000, -32005].includes(error?.code ?? 0), error?.message);
  }
  assert.match(await (await eventually(async () => ((await ready()) === 503 ? fetch(new URL("/ready", urlAt(1, 1))) : undefined))).text(), /round trip/);
});

test("no revoked receipt comes after its reorg was acknowledged, though the gateway hears the log late", { skip }, async (t) => {
  const ready = await behindProxies(t, () => false, (name) => (name.startsWith("log") ? 500 : 0));
  await eventually(async () => (await ready()) === 200);
  // The operator's config has the gateway, lacks it, or gives a port at which it does not answer.
  const config = readFileSync(join(dir, "config.toml"), "utf8");
  const dirs = [
    config,
    config.replace(/\[\[\w+\]\]\nname = "gateway-1"\n(.+\n)*/, ""),
    config.replace(/(name = "gateway-1"\n.*\n.*\nport = )\d+/, (_, start) => `${start}9`),
  ].map(dirWith);
  t.after(() => dirs.forEach((own) => rmSync(own, { recursive: true })));
  assert.equal(new Set(dirs.map((own) => readFileSync(join(own, "config.toml"), "utf8"))).size, 3);
  const reorg = (/** @type {string} */ own) => promisify(execFile)(binary, ["reorg", "--dir", own, "--depth", "2"]);
  // Each round sends until the reorg is acknowledged. It counts if the reorg overtook a receipt.
  let rounds = 0;
  await eventually(async () => {
    const [{ sign }, sends] = [await newUser(1), /** @type {Promise<any>[]} */ ([])];
    let acknowledged = Infinity;
    const reorged = sleep(1_500).then(() => reorg(dirs[rounds])).then(() => (acknowledged = performance.now()));
    for (let nonce = 0; acknowledged === Infinity; nonce++) {
      sends.push(ask(urlAt(1, 1), "eth_sendRawTransactionSync", await sign(nonce)).then(({ result }) => ({ result, at: performance.now() })));
      await Promise.race([sleep(50), reorged]);
    }
    // A receipt that left just before may be read just after.
    const late = (await Promise.all(sends)).filter(({ result, at }) => result && at > acknowledged + 100).map(({ result }) => result);
    const standing = await Promise.all(late.map(({ transactionHash }) => rpc(1, "eth_getTransactionReceipt", transactionHash)));
    assert.deepEqual(late, standing);
    const statuses = await Promise.all(late.map(({ transactionHash }) => rpc(1, "flotilla_getTransactionStatus", transactionHash)));
    return statuses.some(({ revisions }) => revisions > 0) && ++rounds === 3;
  });
});
