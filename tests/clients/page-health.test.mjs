// What the status page of a gateway or a follower says under faults, at the default slot length.
// @ts-check

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { keccak256 } from "viem";
import { useOwnCluster } from "./tools/cluster.mjs";
import { open, skip as noBrowser } from "./tools/status-page.mjs";

await useOwnCluster("--chains", "3", "--chain-nodes", "2");
const { GATEWAY, ask, eventually, newUser, reached } = await import("./support.mjs");
const { follow } = await import("./tools/follower.mjs");
const { paused, restart, skip: noOperator, urlAt } = await import("./tools/operator.mjs");

test("the status page", { skip: noBrowser || noOperator }, async (t) => {
  const { address } = await newUser(3);
  await reached("finalized", 2n);
  const follower = await open(t, (await follow(t, "some", GATEWAY, "--chains", "1,2")).base);
  const gateway = await open(t, GATEWAY);

  await t.test("of a follower raises no alarm from one slot to the next", async () => {
    await follower.health(/^Following/);
    for (const end = Date.now() + 8_000; Date.now() < end; await sleep(100)) {
      assert.deepEqual(await follower.page.locator("#health, #builder").allTextContents(), ["Following. Only a gateway can tell whether nodes are down.", "–"]);
    }
  });

  await t.test("raises no alarm over a link with a round trip of 600 ms", async (inner) => {
    const { page } = await open(inner, GATEWAY);
    // The page's clock stands still while the real gateway answers, so only the link takes any time.
    await page.clock.install({ time: 0 });
    await page.clock.pauseAt(3_600_000);
    await page.addInitScript(`{
      const real = fetch;
      window.fetch = (url, { method, body }) => {
        const answer = real(url, { method, body }).then((reply) => reply.json());
        window.answered = Promise.all([window.answered, answer]).then(() => {});
        return new Promise((resolve) => setTimeout(resolve, 600, { json: () => answer }));
      };
    }`);
    await page.reload();
    for (let ms = 0; ms < 12_000; ms += 100) {
      await page.evaluate("window.answered");
      await page.clock.runFor(100);
      if (ms > 1_500) assert.doesNotMatch(`${await page.getByRole("alert").textContent()}`, /^Unknown|^Waiting/, `after ${ms} ms`);
    }
  });

  await t.test("names dead nodes while the others serve", async () => {
    await paused("chain-1", () => paused("verifier-1", () => gateway.health(/^Serving\. Down or cut off: verifier-1, chain-1\.$/)));
    await gateway.health(/^Healthy\.$/);
  });

  await t.test("of a follower says which chains it has searched", async () => {
    await follower.follow(address);
    await follower.page.getByRole("status").getByText("no transactions on the chains held here (1, 2) up to slot").waitFor();
    await follower.follow(keccak256("0x"));
    await follower.page.getByRole("status").getByText("this follower does not hold chain 3").waitFor();
  });

  await t.test("of a follower is stale without its gateway, and gives its true age", async () => {
    await paused("gateway-0", async () => {
      await follower.health(/^Stale: this node has not caught up/);
      assert.match(`${await follower.page.locator("#age").textContent()}`, /^Figures from \d\d s ago/);
      assert.equal(await follower.page.locator("main.stale").count(), 1);
    });
    await follower.health(/^Following/);
  });

  await t.test("is never healthy on a node that starts during a stall, and names the verifiers", async (inner) => {
    await paused("verifier", async () => {
      await gateway.health(/^Stalled .* every shard answers, but the verifiers have not passed it/);
      const { page, health } = await open(inner, new URL(urlAt(1, 1)).origin);
      /** @param {RegExp} end */
      const isUnsureUntil = (end) =>
        eventually(async () => {
          const text = `${await page.getByRole("alert").textContent()}`;
          assert.doesNotMatch(text, /Healthy/);
          return end.test(text);
        });
      t.after(await restart("gateway-1", () => health(/^Unknown/)));
      await isUnsureUntil(/^Stalled for at least \d+ s: finality waits/);
      await page.goto((await follow(inner, "late")).base);
      await isUnsureUntil(/^Stale: this follower has had no new final slot/);
    });
    await gateway.health(/^Healthy/);
  });

  await t.test("names a shard that has no copy, and no node's address", async () => {
    const whileDown = async () => {
      await gateway.follow(keccak256("0x"));
      const fate = await gateway.page.getByRole("status").getByText(/^the lookup failed.*chain node/).textContent();
      const { error } = await ask(urlAt(0, 1), "eth_getBalance", `0x${"c0".repeat(20)}`);
      assert.equal(error?.code, -32002);
      assert.doesNotMatch(`${fate} ${error?.message}`, /127\.0\.0\.1|localhost/);
      await gateway.health(/^Stalled .* no copy of shard \d+ of \d+ of chain \d answers/);
    };
    t.after(await restart("chain-0", async () => t.after(await restart("chain-1", whileDown))));
    await gateway.health(/^Healthy/);
  });
});
