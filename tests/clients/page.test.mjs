// @ts-check

import assert from "node:assert/strict";
import { test } from "node:test";
import { encodeErrorResult, encodeFunctionData, keccak256, parseAbi, toHex } from "viem";
import { call, leg, system } from "./contracts.mjs";
import { known } from "./known.mjs";
import { FAUCET, GATEWAY, SYSTEM, calldata, chainId, newCounter, newUser, rpc } from "./support.mjs";
import { paused, reorg, skip as noOperator } from "./tools/operator.mjs";
import { open, skip } from "./tools/status-page.mjs";

test("the status page shows the network and follows a transaction", { skip }, async (t) => {
  const { page, follow } = await open(t, GATEWAY);
  const [near, far, { client }] = [await newCounter(1), await newCounter(3), await newUser(1)];
  /** @type {import("viem").AccessList} */
  const accessList = [{ address: SYSTEM, storageKeys: [toHex(chainId(3), { size: 32 })] }];
  const data = calldata("addBoth", BigInt(chainId(3)), far, 1n, 2n);
  const { transactionHash } = await client.sendTransactionSync({ to: near, data, accessList });

  await follow(transactionHash);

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
  await follow(keccak256(unlucky));
  await page.getByRole("status").getByText("unknown").waitFor();
  await rpc(1, "eth_sendRawTransactionSync", unlucky);
  await page.getByRole("status").getByText(/^final in slot \d+, on chains 1; reverted: unlucky$/).waitFor();
});

test("it marks only the calls that failed, each with its reason as text", { skip }, async (t) => {
  const { page, follow } = await open(t, GATEWAY);
  const [near, far, { client, sign }] = [await newCounter(1), await newCounter(3), await newUser(1)];
  const abi = parseAbi(["function run((uint256, address, uint256, bytes)[])", "error Error(string)"]);
  const markup = "<img src=x onerror=alert(1)> é";
  const error = encodeErrorResult({ abi, errorName: "Error", args: [markup] }).slice(2);
  // Its code reverts with the 100 bytes that follow its ten.
  const { contractAddress: rude } = await client.sendTransactionSync({ data: `0x606e8060095f395ff36064600a5f3960645ffd${error}` });
  /** @param {[number, any, bigint][]} legs */
  const run = (...legs) => ({
    to: SYSTEM,
    gas: 400_000n,
    data: encodeFunctionData({ abi, functionName: "run", args: [legs.map(([chain, to, amount]) => /** @type {const} */ ([BigInt(chainId(chain)), to, 0n, calldata("add", amount)]))] }),
  });
  /** @type {[object, string, RegExp][]} */
  const cases = [
    [run([3, far, 1n], [1, near, 13n]), "unlucky", /^worked, but undone/],
    [run([1, near, 1n], [3, far, 13n]), "unlucky", /^failed: unlucky$/],
    [run([3, far, 1n], [1, rude, 0n]), markup, /^worked, but undone/],
  ];
  for (const [index, [fields, reason, farResult]] of cases.entries()) {
    const { transactionHash } = await rpc(1, "eth_sendRawTransactionSync", await sign(1 + index, fields));
    await follow(transactionHash);
    const [whole, leg] = [/^the transaction/, /^chain 1 → 3/].map((name) => page.getByRole("row", { name }));
    assert.equal(await whole.getByRole("cell").last().textContent(), `failed: ${reason}`);
    const result = `${await leg.getByRole("cell").last().textContent()}`;
    assert.match(result, farResult);
    assert.equal((await leg.getAttribute("class")) === "failed", result.startsWith("failed"));
  }
});

test("each leg has a numbered row, and the one that failed has its reason", { skip }, async (t) => {
  const { page, follow } = await open(t, GATEWAY);
  const [near, far, { sign }] = [await newCounter(1), await newCounter(3), await newUser(1)];
  const add = (/** @type {number} */ chain, amount = 1n) => leg(chain, { to: chain === 1 ? near : far, data: calldata("add", amount) });
  const overpay = (/** @type {number} */ chain) => leg(chain, { to: FAUCET.address, value: 10n ** 19n });
  // Its code is the one byte 0xfe.
  const { contractAddress } = await (await newUser(3)).client.sendTransactionSync({ data: "0x60fe5f5360015ff3" });
  const invalid = contractAddress ?? assert.fail("it was not deployed");
  const spent = "failed: it used up its gas, as a lack of gas or an invalid instruction does";
  const undone = "worked, but undone by a caller";
  const [poor, maybePoor] = ["failed: insufficient balance for transfer", "failed: no reason given; the sender may have lacked its 10,000,000,000,000,000,000 wei"];
  /** Legs, their results, and those once there is no trace. @type {[ReturnType<typeof leg>[], string[], string[]?][]} */
  const cases = [
    [[add(1), add(3)], ["succeeded", "succeeded"]],
    [[add(3), add(1, 13n)], [undone, "failed: unlucky"]],
    [[add(1, 13n), add(3)], ["failed: unlucky", "not reached"]],
    [[add(1), add(1, 13n)], [undone, "failed: unlucky"], Array(2).fill("one of legs 1 to 2 failed: unlucky")],
    [[add(1), overpay(3)], [undone, poor], [undone, maybePoor]],
    [[add(1), overpay(1), add(1)], [undone, poor, "not reached"], [undone, maybePoor, "not reached"]],
    [[add(1), leg(3, { to: far, data: calldata("nest", 0n) })], [undone, "failed: out of gas"], [undone, spent]],
    [[add(1), leg(3, { to: invalid, data: "0x01" })], [undone, "failed: invalid opcode: INVALID"], [undone, spent]],
  ];
  let hasTraces = true;
  await page.route("**/any", (route) => (!hasTraces && route.request().postData()?.includes("debug_") ? route.abort() : route.continue()));
  for (const [nonce, [legs, results, laterResults = results]] of cases.entries()) {
    const { transactionHash } = await rpc(1, "eth_sendRawTransactionSync", await sign(nonce, call(system, "run", legs)));
    for (hasTraces of [true, false]) {
      await follow(transactionHash);
      const result = (/** @type {unknown} */ _, /** @type {number} */ index) =>
        page.getByRole("row", { name: new RegExp(`^chain 1( → 3)?, leg ${index + 1} `) }).getByRole("cell").last().textContent();
      assert.deepEqual(await Promise.all(legs.map(result)), hasTraces ? results : laterResults);
      if (laterResults !== results) assert.equal(/a follower's page/.test(`${await page.getByRole("status").textContent()}`), !hasTraces);
    }
  }
});

if (!skip) {
  known("N563", "with no trace, it still says which of two legs at home failed", async (t) => {
    const { page, follow } = await open(t, GATEWAY);
    const [to, { sign }] = [await newCounter(1), await newUser(1)];
    const legs = [1n, 13n].map((amount) => leg(1, { to, data: calldata("add", amount) }));
    await page.route("**/any", (route) => (route.request().postData()?.includes("debug_") ? route.abort() : route.continue()));
    await follow((await rpc(1, "eth_sendRawTransactionSync", await sign(0, call(system, "run", legs)))).transactionHash);
    const result = await page.getByRole("row", { name: /^chain 1, leg 2 / }).getByRole("cell").last().textContent();
    assert.equal(result, "failed: unlucky", `N563: ${result}`);
  });
}

test("it ignores spaces around a hash, and a mistyped one leaves nothing of the last", { skip }, async (t) => {
  const { page, follow } = await open(t, GATEWAY);
  const { transactionHash } = await rpc(1, "eth_sendRawTransactionSync", await (await newUser(1)).sign(0));
  await follow(` ${transactionHash} `);
  await page.getByRole("row", { name: /^the transaction .* succeeded/ }).waitFor();
  await follow(transactionHash.slice(0, -1));
  await page.getByRole("status").getByText(/neither a transaction hash nor an address/).waitFor();
  assert.equal(await page.locator("#path tr").count(), 0);
});

test("a phone shows large slot numbers whole", { skip }, async (t) => {
  const { page } = await open(t, GATEWAY);
  await page.setViewportSize({ width: 320, height: 640 });
  const earlier = (/** @type {any} */ call) => (call.params[0]?.startsWith("0x") ? { ...call, params: [toHex(Number(call.params[0]) - gap)] } : call);
  const gap = 123_456_000;
  // The page as it is would go on asking for its own small numbers.
  const url = page.url();
  await page.goto("about:blank");
  await page.route("**/any", async (route) => {
    const replies = await (await route.fetch({ postData: JSON.stringify(route.request().postDataJSON().map(earlier)) })).json();
    for (const { result } of replies) {
      if (result?.slot) result.slot = toHex(Number(result.slot) + gap);
      if (result?.sealedSlot !== undefined) Object.assign(result, { sealedSlot: result.sealedSlot + gap, firstBlock: gap });
    }
    await route.fulfill({ json: replies });
  });
  await page.goto(url);
  const label = page.getByText(/^123,?45\d,?\d{3}$/).last();
  assert.ok(await label.evaluate((it) => it.scrollWidth <= it.clientWidth && it.getBoundingClientRect().right <= 320));
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a lookup that fails leaves nothing of the last one", { skip }, async (t) => {
  const { page, follow } = await open(t, GATEWAY);
  const [near, far, { client }] = [await newCounter(1), await newCounter(3), await newUser(1)];
  /** @type {import("viem").AccessList} */
  const accessList = [{ address: SYSTEM, storageKeys: [toHex(chainId(3), { size: 32 })] }];
  const { transactionHash } = await client.sendTransactionSync({ to: near, data: calldata("addBoth", BigInt(chainId(3)), far, 1n, 2n), accessList });
  await follow(transactionHash);
  await page.getByRole("row", { name: /chain 1 → 3 .* succeeded/ }).waitFor();

  const other = keccak256("0x");
  await page.route("**/any", (route) => (route.request().postData()?.includes(other) ? route.abort() : route.continue()));
  await follow(other);

  await page.getByRole("status").getByText(/failed/i).waitFor();
  assert.equal(await page.locator("#path tr, #chains .touched").count(), 0);
});

test("it says what a stalled network waits for, and shows no rate or builder then", { skip: skip || noOperator }, async (t) => {
  const { page, health } = await open(t, GATEWAY);
  await health(/^Healthy/);
  await paused("builder", async () => {
    await health(/^Stalled for \d+ s: no builder is active/);
    assert.deepEqual(await page.locator("#rate, #builder").allTextContents(), ["–", "none"]);
  });
  await health(/^Healthy/);
  await paused("verifier", () => health(/^Stalled for \d+ s: finality waits for slot \d+/));
  await health(/^Healthy/);
});

test("a hung gateway's figures are shown as old", { skip: skip || noOperator }, async (t) => {
  const { page, health } = await open(t, GATEWAY);
  await health(/^Healthy/);
  await paused("gateway", async () => {
    await health(/^Unknown: this gateway/, 6_000);
    assert.match(`${await page.locator("#age").textContent()}`, /^Figures from [3-9] s ago/);
    assert.deepEqual(await page.locator(".stale :is(#rate, #builder)").allTextContents(), ["–", "–"]);
  });
  await health(/^Healthy/);
});

test("a reorg is listed on a page that was opened after it", { skip: skip || noOperator }, async (t) => {
  await reorg(1);
  const { page } = await open(t, GATEWAY);
  const [{ forkSlot, records }] = (await rpc(1, "flotilla_getStatus")).reorgs;
  assert.equal(records, 1);
  await page.getByRole("row", { name: new RegExp(`^\\d+ s ago ${forkSlot.toLocaleString("en")} 1 \\d+$`) }).waitFor();
});
