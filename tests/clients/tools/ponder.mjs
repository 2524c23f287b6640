// @ts-check

import assert from "node:assert/strict";
import { join } from "node:path";
import { PACKAGES, project, start } from "./process.mjs";

/**
 * Runs the Ponder project in this folder until the test ends, and waits for its backfill.
 * @param {import("node:test").TestContext} t @param {string} folder @param {Record<string, string>} env
 * @returns {Promise<{ rows: () => Promise<any[]> }>}
 */
export async function startPonder(t, folder, env) {
  const command = [join(PACKAGES, "ponder/dist/esm/bin/ponder.js"), "start", "--schema", "test", "--hostname", "127.0.0.1", "--log-format", "json"];
  // No node uses this port of the cluster's range, and another file's Ponder cannot choose it.
  const own = process.env.FLOTILLA_PORT ? ["--port", `${Number(process.env.FLOTILLA_PORT) + 998}`] : [];
  const ponder = start([...command, ...own], { cwd: project(folder), env: { ...env, PONDER_TELEMETRY_DISABLED: "true" } });
  t.after(ponder.stop);
  const [, port] = await ponder.printed(/"port":(\d+)/);
  await ponder.printed(/Started live indexing|Completed indexing across all chains/);
  const rows = async () => {
    // A busy Ponder may close an idle connection just as a request arrives on it, so none is used twice.
    const response = await fetch(`http://127.0.0.1:${port}/seen`, { headers: { connection: "close" } });
    assert.equal(response.status, 200, `Ponder's own server answered ${response.status}`);
    return response.json();
  };
  return { rows };
}
