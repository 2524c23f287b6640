// Needs Chromium: `chromium` on the PATH, or its path in CHROMIUM.
// @ts-check

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { test } from "node:test";
import { chromium } from "playwright-core";
import { keccak256, toHex } from "viem";
import { GATEWAY, SYSTEM, calldata, chainId, newCounter, newUser, rpc } from "./support.mjs";

const onPath = (process.env.PATH ?? "").split(delimiter).map((dir) => join(dir, "chromium"));
const executablePath = process.env.CHROMIUM ?? onPath.find(existsSync);

test("the status page shows the network and follows a transaction", { skip: !executablePath && "no Chromium" }, async (t) => {
  const browser = await chromium.launch({ executablePath });
  t.after(() => browser.close());
  const page = await browser.newPage();
  /** @type {Error[]} */
  const errors = [];
  page.on("pageerror", (error) => errors.push(error));
  const [near, far, { client }] = [await newCounter(1), await newCounter(3), await newUser(1)];
  /** @type {import("viem").AccessList} */
  const accessList = [{ address: SYSTEM, storageKeys: [toHex(chainId(3), { size: 32 })] }];
  const data = calldata("addBoth", BigInt(chainId(3)), far, 1n, 2n);
  const { transactionHash } = await client.sendTransactionSync({ to: near, data, accessList });

  await page.goto(GATEWAY);
  await page.getByLabel("Transaction hash").fill(transactionHash);
  await page.getByRole("button", { name: "Follow" }).click();

  await page.getByRole("row", { name: new RegExp(`chain 1 → 3 ${far} .* succeeded`) }).waitFor();
  await page.locator("#slots .final").first().waitFor();
  await page.locator("#chains .touched").first().waitFor();
  const { builder, chains } = await rpc(1, "flotilla_getStatus");
  assert.deepEqual(await page.locator("#chains .touched b").allTextContents(), ["1", "3"]);
  assert.equal(await page.locator("#chains div").count(), chains);
  assert.equal(await page.locator("#builder").textContent(), builder);

  // Followed before it is sent, so only the page's own refresh can show its outcome.
  const { sign } = await newUser(1);
  const unlucky = await sign(0, { to: near, data: calldata("add", 13n), gas: 100_000n });
  await page.getByLabel("Transaction hash").fill(keccak256(unlucky));
  await page.getByRole("button", { name: "Follow" }).click();
  await page.getByRole("status").getByText("unknown").waitFor();
  await rpc(1, "eth_sendRawTransactionSync", unlucky);
  await page.getByRole("status").getByText(/^final in slot \d+, on chains 1; reverted: unlucky$/).waitFor();
  assert.deepEqual(errors, []);
});
