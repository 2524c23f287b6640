// What an operator, or a fault, does to the cluster under test.
// @ts-check

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { existsSync, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

const { FLOTILLA_BINARY: binary = "", FLOTILLA_DIR: dir = "", FLOTILLA_GATEWAY: first = "" } = process.env;

export const skip = !(binary && dir) && "no operator's directory was given";

/** @param {number} gateway @param {number | "any"} chain */
export const urlAt = (gateway, chain) =>
  `http://127.0.0.1:${Number(new URL(first).port) + gateway}/${chain === "any" ? chain : `chain/${chain}`}`;

/** @param {number} depth @param {string[]} competing signed transactions */
export const reorg = (depth, ...competing) =>
  promisify(execFile)(binary, ["reorg", "--dir", dir, "--depth", `${depth}`, ...competing.flatMap((raw) => ["--first", raw])]);

/** @param {number} wei */
export const setFee = (wei) => promisify(execFile)(binary, ["params", "set", "--dir", dir, `base_fee=${wei}`]);

/** The processes that `restart` began, by their nodes' names. @type {Map<string, number | undefined>} */
const restarted = new Map();

/** The processes of the nodes whose names start so. @param {string} prefix @returns {number[]} */
export const pidsOf = (prefix) =>
  JSON.parse(readFileSync(`${dir}/cluster.json`, "utf8")).nodes.flatMap((/** @type {{ name: string, pid: number }} */ node) =>
    node.name.startsWith(prefix) ? [restarted.get(node.name) ?? node.pid] : [],
  );

/** Pauses those nodes while `run` runs. @template T @param {string} prefix @param {() => Promise<T>} run */
export async function paused(prefix, run) {
  pidsOf(prefix).forEach((pid) => process.kill(pid, "SIGSTOP"));
  return run().finally(() => pidsOf(prefix).forEach((pid) => process.kill(pid, "SIGCONT")));
}

/** Kills a node and starts it again. Gives a function that ends the new process. @param {string} name */
export async function restart(name, whileDown = async () => {}) {
  const [pid] = pidsOf(name);
  process.kill(pid, "SIGKILL");
  while (existsSync(`/proc/${pid}`)) await sleep(50);
  await whileDown();
  const node = spawn(binary, ["node", "--dir", dir, "--name", name], { stdio: "ignore" });
  node.unref();
  restarted.set(name, node.pid);
  return () => void node.kill("SIGKILL");
}

/**
 * Fails if a gateway's resident memory grows by more than `mib` while `run` runs.
 * @param {number} mib @param {(isWithin: () => boolean) => Promise<void>} run
 */
export async function within(mib, run, gateway = 0) {
  const [pid] = pidsOf(`gateway-${gateway}`);
  const resident = () => Number(/VmRSS:\s+(\d+)/.exec(readFileSync(`/proc/${pid}/status`, "utf8"))?.[1]) / 1024;
  const before = resident();
  let peak = before;
  const watch = setInterval(() => (peak = Math.max(peak, resident())), 20);
  const isWithin = () => peak - before < mib;
  await run(isWithin).finally(() => clearInterval(watch));
  peak = Math.max(peak, resident());
  assert.ok(isWithin(), `it grew from ${before} to ${peak} MiB`);
}
