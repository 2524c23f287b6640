// Needs Chromium: `chromium` on the PATH, or its path in CHROMIUM.
// @ts-check

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { chromium } from "playwright-core";

const onPath = (process.env.PATH ?? "").split(delimiter).map((dir) => join(dir, "chromium"));
const executablePath = process.env.CHROMIUM ?? onPath.find(existsSync);
export const skip = !executablePath && "no Chromium";

/** @param {import("node:test").TestContext} t @param {string} url */
export async function open(t, url) {
  const browser = await chromium.launch({ executablePath });
  const page = await browser.newPage();
  /** @type {Error[]} */
  const errors = [];
  page.on("pageerror", (error) => errors.push(error));
  t.after(() => browser.close().then(() => assert.deepEqual(errors, [])));
  await page.goto(url);
  /** @param {string} hash */
  const follow = async (hash) => {
    await page.getByLabel("Transaction hash").fill(hash);
    await page.getByRole("button", { name: "Follow" }).click();
  };
  /** @param {RegExp} text */
  const health = (text, timeout = 30_000) => page.getByRole("alert").getByText(text).waitFor({ timeout });
  return { page, follow, health };
}
