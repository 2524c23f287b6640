// Followers of the cluster under test.
// @ts-check

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { eventually } from "../support.mjs";

const { FLOTILLA_BINARY: binary = "", FLOTILLA_GATEWAY: gateway = "" } = process.env;
/** Holds each follower's directory, under its name. */
export const scratch = mkdtempSync(join(tmpdir(), "flotilla-follow-"));
process.on("exit", () => rmSync(scratch, { recursive: true }));

/** Waits until it is ready, or has failed. @param {import("node:test").TestContext} t @param {string} name @param {string[]} flags */
export const follow = (t, name, from = gateway, ...flags) => start(t, "follow", "--gateway", from, "--dir", join(scratch, name), "--port", "0", ...flags);

/** The same for any command. @param {import("node:test").TestContext} t @param {string[]} args */
export async function start(t, ...args) {
  const child = spawn(binary, args);
  let [output, isClosed] = ["", false];
  for (const stream of [child.stdout, child.stderr]) stream.on("data", (more) => (output += more));
  const closed = once(child, "close").then(() => (isClosed = true));
  const kill = async () => void (child.kill("SIGKILL"), await closed);
  t.after(kill);
  await eventually(() => isClosed || /^ready/m.test(output));
  return { base: /^ready.*(http:\/\/[^/]+)/m.exec(output)?.[1] ?? "", output, code: child.exitCode, kill };
}
