// Tests of the bugs that the manual lists as known issues.
// @ts-check

import assert from "node:assert/strict";
import { test } from "node:test";

/**
 * An expected failure. `body` must fail an assertion whose message starts with `id` and a colon, so the test fails once the
 * bug is fixed, and if its set-up breaks.
 * @param {string} id @param {string} name @param {(t: import("node:test").TestContext) => Promise<void>} body
 */
export const known = (id, name, body) =>
  test(`known issue ${id}: ${name}`, (t) => assert.rejects(body(t), { message: new RegExp(`^${id}:`) }, `${id} no longer shows`));
