// @ts-check

import { join } from "node:path";
import { PACKAGES, project, start } from "./process.mjs";

/**
 * Runs the Ponder project in this folder until the test ends, and waits for its backfill.
 * @param {import("node:test").TestContext} t @param {string} folder @param {Record<string, string>} env
 * @returns {Promise<{ rows: () => Promise<any[]> }>}
 */
export async function startPonder(t, folder, env) {
  const command = [join(PACKAGES, "ponder/dist/esm/bin/ponder.js"), "start", "--schema", "test", "--hostname", "127.0.0.1", "--log-format", "json"];
  const ponder = start(command, { cwd: project(folder), env: { ...env, PONDER_TELEMETRY_DISABLED: "true" } });
  t.after(ponder.stop);
  const [, port] = await ponder.printed(/"port":(\d+)/);
  await ponder.printed(/Started live indexing/);
  return { rows: async () => (await fetch(`http://127.0.0.1:${port}/seen`)).json() };
}
