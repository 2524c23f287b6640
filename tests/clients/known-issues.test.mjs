// Expected failures, for the manual's known issues, and the limits that it states. They share a cluster of their own.
// @ts-check

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { known } from "./known.mjs";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "2", "--slot-ms", "500");
const { ask, blockOfLargeTraces, chainId, eventually, newUser, reached, rpc } = await import("./support.mjs");
const { paused, reorg, skip, urlAt } = await import("./tools/operator.mjs");
const { FLOTILLA_BINARY: binary = "", FLOTILLA_DIR: dir = "" } = process.env;

/** The command's error, if it fails. @param {string[]} args @returns {Promise<string>} */
const complaint = (...args) => promisify(execFile)(binary, args).then(() => "", (error) => error.stderr);

if (!skip) {
  test("a filter skips a reply that reached its client's machine but was never read", async () => {
    const { client, address } = await newUser(1);
    const filter = await rpc(1, "eth_newBlockFilter");
    const { blockNumber, blockHash } = await client.sendTransactionSync({ to: address });
    await reached("latest", blockNumber);
    await ask(urlAt(0, 1), "eth_getFilterChanges", filter);
    const { result } = await ask(urlAt(0, 1), "eth_getFilterChanges", filter);
    assert.ok(!result.includes(blockHash));
  });

  test("a new filter does not remove the revoked logs that an old one gave", async () => {
    const { sign } = await newUser(1);
    // It makes one empty log.
    const { blockNumber, contractAddress: address } = await rpc(1, "eth_sendRawTransactionSync", await sign(0, { to: undefined, data: "0x5f5fa0" }));
    /** @returns {Promise<{ removed: boolean }[]>} */
    const pollNew = async () => rpc(1, "eth_getFilterChanges", await rpc(1, "eth_newFilter", { address, fromBlock: blockNumber }));
    await eventually(async () => (await pollNew()).length > 0);
    await reorg(4);
    assert.ok(!(await pollNew()).some(({ removed }) => removed));
  });

  known("U25", "a client has a quota by default", async () => {
    const body = JSON.stringify(Array(10_000).fill({ id: 0, method: "eth_gasPrice" }));
    assert.ok((await (await fetch(urlAt(0, 1), { method: "POST", body })).text()).includes("quota"), "U25: it has none");
  });

  test("a pending nonce cannot count a contract that another sender's waiting call makes the account create", async () => {
    const [{ account, address }, sponsor] = [await newUser(1), await newUser(1)];
    // Its code creates an empty contract.
    const { contractAddress: creator } = await rpc(1, "eth_sendRawTransactionSync", await sponsor.sign(0, { to: undefined, data: "0x635f5f5ff05f526004601cf3" }));
    const authorizationList = [await account.signAuthorization({ chainId: chainId(1), address: creator, nonce: 0 })];
    await rpc(1, "eth_sendRawTransactionSync", await sponsor.sign(1, { authorizationList }));
    const raw = await sponsor.sign(2, { to: address });
    const nonce = () => rpc(1, "eth_getTransactionCount", address, "pending");
    const waiting = await paused("builder", () => ask(urlAt(0, 1), "eth_sendRawTransactionSync", raw, 100).then(nonce));
    await eventually(async () => (await ask(urlAt(0, 1), "eth_sendRawTransactionSync", raw, null, { resend: true })).result);
    assert.equal(await nonce(), "0x2");
    assert.equal(waiting, "0x1");
  });

  known("N160", "a block can be traced whole, however large its traces", async () => {
    const { number } = await blockOfLargeTraces(9, 500);
    const { error } = await ask(urlAt(0, 1), "debug_traceBlockByNumber", number, { tracer: "callTracer" });
    assert.notEqual(error?.code, -32005, `N160: ${error?.message}`);
  });

  known("K28", "the authority's key can be revoked", async () => {
    assert.equal(await complaint("status", "--dir", dir), "");
    assert.equal(await complaint("revoke", "authority", "--dir", dir), "", "K28: it is refused");
  });
}
