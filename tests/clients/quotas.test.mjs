// Each client's quota of sends and reads, on a full gateway and on one that only sends.
// @ts-check

import assert from "node:assert/strict";
import { appendFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { keccak256 } from "viem";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "1", "--gateways", "3", "--slot-ms", "500");
const { ask, eventually, newUser, rpc } = await import("./support.mjs");
const { restart, skip, urlAt } = await import("./tools/operator.mjs");

const RATE = 5;

test("one client's batches are cut to its quota, and another is served", { skip }, async (t) => {
  appendFileSync(`${process.env.FLOTILLA_DIR}/config.toml`, `\n[quotas]\nclient_header = "X-Key"\nsends_per_second = ${RATE}\nreads_per_second = ${RATE}\n`);
  for (const gateway of [1, 2]) {
    t.after(await restart(`gateway-${gateway}`));
    /** @param {string} key @param {string} method @param {unknown[][]} list @returns {Promise<any[]>} */
    const batch = async (key, method, list) => {
      const body = JSON.stringify(list.map((params, id) => ({ id, method, params })));
      return (await fetch(urlAt(gateway, 1), { method: "POST", headers: { "x-key": key }, body })).json();
    };
    /** Gives the refusals of a batch that is too large. @param {string} method @param {unknown[][]} list */
    const overdraw = async (method, list) => {
      const [started, replies] = [Date.now(), await batch("greedy", method, list)];
      const refused = replies.filter(({ error }) => error?.code === -32005 && error.data.reason === "quota");
      assert.ok(replies.slice(0, RATE).every(({ result }) => result), JSON.stringify(replies[0]));
      assert.ok(list.length - refused.length <= 1 + RATE * (1 + (Date.now() - started) / 1000), `${refused.length} were refused`);
      return refused;
    };
    const [greedy, modest] = [await newUser(1), await newUser(1)];
    const first = await modest.sign(0);
    await eventually(() => ask(urlAt(gateway, 1), "eth_sendRawTransactionSync", first, null, { resend: true }).then(({ result }) => result, () => {}));

    const raws = await Promise.all(Array.from({ length: 100 }, async (_, nonce) => [await greedy.sign(nonce)]));
    const [{ id }] = await overdraw("eth_sendRawTransaction", raws);
    assert.equal(await rpc(1, "eth_getRawTransactionByHash", keccak256(raws[id][0])), null);
    const resent = await batch("greedy", "eth_sendRawTransactionSync", Array(20).fill([...raws[0], null, { resend: true }]));
    assert.ok(resent.every(({ result }) => result), "a transaction that has executed was refused");
    assert.ok((await batch("modest", "eth_sendRawTransactionSync", [[await modest.sign(1)]]))[0].result);

    const [{ error }] = await overdraw("eth_getBalance", Array(100).fill([greedy.address]));
    assert.ok((await batch("modest", "eth_getBalance", [[modest.address]]))[0].result);
    await sleep(error.data.retryAfterMs + 1000 / RATE);
    assert.ok((await batch("greedy", "eth_getBalance", [[greedy.address]]))[0].result);
  }
});
