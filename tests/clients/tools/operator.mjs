// What an operator, or a fault, does to a file's own cluster.
// @ts-check

import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { promisify } from "node:util";

const { FLOTILLA_BINARY: binary = "", FLOTILLA_DIR: dir = "", FLOTILLA_GATEWAY: first = "" } = process.env;

export const skip = !(binary && dir) && "no operator's directory was given";

/** @param {number} gateway @param {number | "any"} chain */
export const urlAt = (gateway, chain) =>
  `http://127.0.0.1:${Number(new URL(first).port) + gateway}/${chain === "any" ? chain : `chain/${chain}`}`;

/** @param {number} depth @param {string[]} competing signed transactions */
export const reorg = (depth, ...competing) =>
  promisify(execFile)(binary, ["reorg", "--dir", dir, "--depth", `${depth}`, ...competing.flatMap((raw) => ["--first", raw])]);

/** The processes of the nodes whose names start so. @param {string} prefix @returns {number[]} */
export const pidsOf = (prefix) =>
  JSON.parse(readFileSync(`${dir}/cluster.json`, "utf8")).nodes.flatMap((/** @type {{ name: string, pid: number }} */ node) =>
    node.name.startsWith(prefix) ? [node.pid] : [],
  );

/** Pauses those nodes while `run` runs. @template T @param {string} prefix @param {() => Promise<T>} run */
export async function paused(prefix, run) {
  pidsOf(prefix).forEach((pid) => process.kill(pid, "SIGSTOP"));
  return run().finally(() => pidsOf(prefix).forEach((pid) => process.kill(pid, "SIGCONT")));
}
