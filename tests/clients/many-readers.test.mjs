// Many clients ask for large replies at once, each within the limits.
// @ts-check

import assert from "node:assert/strict";
import { once } from "node:events";
import { Agent, request } from "node:http";
import { test } from "node:test";
import { getLogsRetryHelper } from "@ponder/utils";
import { createPublicClient, http, toHex } from "viem";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "2", "--gateways", "2", "--slot-ms", "100");
const { FAUCET, connect, eventually, httpUrl, newUser, reached, rpc } = await import("./support.mjs");
const { skip, urlAt, within } = await import("./tools/operator.mjs");

/**
 * Each client posts one batch, and waits for the start of its reply or to be closed. Gives how many got a reply.
 * @param {number} gateway @param {number} clients @param {number} count @param {string} method @param {unknown[]} params
 */
async function flood(gateway, clients, count, method, params) {
  const body = JSON.stringify(Array(count).fill({ jsonrpc: "2.0", id: 1, method, params }));
  const post = async () => (await once(request(urlAt(gateway, 1), { method: "POST", agent: new Agent() }).end(body), "response"))[0].destroy();
  return (await Promise.allSettled(Array.from({ length: clients }, post))).filter(({ status }) => status === "fulfilled").length;
}

test("the outputs of calls count from when they are made", { skip }, async () => {
  const to = `0x${"77".repeat(20)}`;
  // They return 2,800,000 bytes, and revert with as many. With what the allocator keeps, 1 GiB takes about 1.8.
  for (const code of ["0x622ab9805ff3", "0x622ab9805ffd"]) {
    await within(3_072, async () => assert.ok(await flood(1, 150, 16, "eth_call", [{ to }, "latest", { [to]: { code } }])), 1);
  }
});

test("a fee history counts as the headers that it fetches at once", { skip }, async () => {
  await reached("finalized", 128n);
  const params = [toHex(128), toHex(128), []];
  await within(500, async () => assert.ok(await flood(0, 16, 1_000, "eth_feeHistory", params)));
  assert.equal((await rpc(1, "eth_feeHistory", ...params)).gasUsedRatio.length, 128);
});

test("Ponder narrows a range that has too many logs", { skip }, async () => {
  // It emits empty logs until its gas is nearly spent.
  const { contractAddress: address } = await connect(1, FAUCET).sendTransactionSync({ data: "0x6c5b5f5fa05a611388105f5700005f52600d6013f3" });
  assert.ok(address);
  const [{ sign }, fromBlock] = [await newUser(1), await rpc(1, "eth_blockNumber")];
  let toBlock = fromBlock;
  for (let nonce = 0; nonce < 5; nonce++) {
    const raw = await sign(nonce, { to: address, gas: 16_000_000n });
    toBlock = (await eventually(() => rpc(1, "eth_sendRawTransactionSync", raw, null, { resend: true }).catch(() => undefined))).blockNumber;
  }
  const client = createPublicClient({ transport: http(httpUrl(1), { retryCount: 0, timeout: 0 }) });
  const error = await client.request({ method: "eth_getLogs", params: [{ address, fromBlock, toBlock }] }).then(() => assert.fail("they fit"), (cause) => cause);
  assert.equal(error.code, -32005);
  assert.equal(getLogsRetryHelper({ params: [{ address, fromBlock, toBlock }], error }).ranges?.length, 2);
});
