// Programs besides those that `up` started.
// @ts-check

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { eventually } from "../support.mjs";
import { BINARY, DIR, config, newKey } from "./network.mjs";

/** @import { TestContext } from "node:test" */

let nextPort = Number(new URL(config.attesters[0]).port) + 20;

export const sparePort = () => nextPort++;

/** @param {string} url @returns {Promise<string>} */
export const get = (url) => fetch(url).then((reply) => reply.text(), () => "");

/** @param {string} url @param {RegExp} pattern */
export function answers(url, pattern) {
  let reply = "";
  return eventually(async () => pattern.test((reply = await get(url))) && reply).catch(() => assert.fail(`${url} answers "${reply}", not ${pattern}`));
}

/** Runs a command for the rest of a test. @param {TestContext} t @param {string[]} args */
export function during(t, ...args) {
  const child = spawn(BINARY, args, { stdio: ["ignore", "ignore", "pipe"] });
  const said = text(child.stderr);
  child.on("exit", async (code) => code && console.error(`${args.slice(0, 2).join(" ")} failed: ${(await said).slice(-1000)}`));
  const closed = once(child, "close");
  t.after(() => (child.kill("SIGKILL"), closed));
}

/** Starts an attester that the portal does not know, and gives its URL. @param {TestContext} t @param {string} name @param {string[]} flags */
export async function another(t, name, ...flags) {
  const [{ file }, port] = [await newKey(), sparePort()];
  during(t, "bridge", "attest", ...(flags.includes("--dir") ? [] : ["--dir", DIR]), "--data-dir", join(DIR, name), "--key", file, "--port", `${port}`, ...flags);
  return `http://127.0.0.1:${port}`;
}
