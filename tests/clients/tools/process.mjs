// Tools that run as processes of their own.
// @ts-check

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdtempSync, rmSync, symlinkSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { eventually } from "../support.mjs";

export const PACKAGES = join(import.meta.dirname, "../node_modules");

/** A copy of a project in this folder. It is removed at exit, after the tool has stopped. @param {string} name */
export function project(name) {
  const copy = mkdtempSync(join(tmpdir(), `flotilla-${name}-`));
  process.on("exit", () => rmSync(copy, { recursive: true }));
  cpSync(join(import.meta.dirname, name), copy, { recursive: true });
  symlinkSync(PACKAGES, join(copy, "node_modules"));
  return copy;
}

/** Starts a Node.js program. @param {string[]} args @param {{ cwd?: string, env?: Record<string, string> }} options */
export function start(args, { cwd, env } = {}) {
  const child = spawn(process.execPath, args, { cwd, env: { PATH: process.env.PATH, HOME: cwd, ...env }, stdio: ["ignore", "pipe", "pipe"] });
  const closed = once(child, "close");
  let output = "";
  for (const stream of [child.stdout, child.stderr]) stream.on("data", (text) => (output += text));
  return {
    /** Waits until it prints this. @param {RegExp} pattern */
    printed: (pattern) => eventually(() => (assert.equal(child.exitCode, null, output), output.match(pattern))),
    finished: async () => ({ code: (await closed)[0], output }),
    stop: async () => void (child.kill("SIGKILL"), await closed),
  };
}
