// Needs the operator's command: FLOTILLA_BINARY and FLOTILLA_DIR.
// @ts-check

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { keccak256, toHex } from "viem";
import { openSocket } from "./socket.mjs";
import { SYSTEM, ask, calldata, chainId, eventually, failure, httpUrl, newCounter, newUser, reached, rpc, socketUrl } from "./support.mjs";

const { FLOTILLA_BINARY: binary = "", FLOTILLA_DIR: dir = "" } = process.env;
const skip = !(binary && dir) && "no operator's directory was given";

test("foundry 9933 and reth 5677: a reorg reaches statuses, subscriptions and filters", { skip }, async (t) => {
  const [near, far, alice, bob] = [await newCounter(1), await newCounter(2), await newUser(1), await newUser(1)];
  await reached("finalized", BigInt(await rpc(1, "eth_blockNumber")) + 1n);
  const socket = await openSocket(socketUrl(2));
  t.after(socket.close);
  const criteria = { address: far, topics: [keccak256(toHex("Added(address,uint256,uint256)"))] };
  const [heard, reorgs] = [await socket.subscribe("logs", criteria), await socket.subscribe("flotilla_reorgs")];
  const filter = await rpc(2, "eth_newFilter", criteria);
  /** @param {bigint} amount */
  const addFar = (amount) => ({
    to: near,
    data: calldata("addBoth", BigInt(chainId(2)), far, 1n, amount),
    accessList: [{ address: SYSTEM, storageKeys: [toHex(chainId(2), { size: 32 })] }],
  });
  // Bob's rival takes the nonce of his first transaction, and changes the result of Alice's.
  const [kept, lost, rival] = [await alice.sign(0, addFar(5n)), await bob.sign(0), await bob.sign(0, addFar(100n))];
  const [old] = await Promise.all([kept, lost].map((raw) => rpc(1, "eth_sendRawTransactionSync", raw)));
  const [oldLog] = await eventually(async () => heard.length > 0 && rpc(2, "eth_getFilterChanges", filter));

  await promisify(execFile)(binary, ["reorg", "--dir", dir, "--depth", "3", "--first", rival]);

  /** @param {import("viem").Hex} raw */
  const status = (raw) => rpc(1, "flotilla_getTransactionStatus", keccak256(raw));
  await eventually(async () => (await status(kept)).state === "final");
  assert.equal((await status(kept)).revisions, 1);
  assert.deepEqual(await status(lost), { state: "dropped", slot: null, chains: [chainId(1)], revisions: 1 });
  assert.equal(await rpc(1, "eth_getTransactionReceipt", keccak256(lost)), null);
  assert.match((await failure(1, "eth_sendRawTransactionSync", lost)).message, /nonce too low/);
  assert.equal(await rpc(1, "eth_getBlockByHash", old.blockHash, false), null);
  assert.deepEqual(reorgs.map((reorg) => reorg.dropped.length), [3]);

  // The filter is polled only now, when the new branch is higher than the old one ever was.
  await reached("latest", BigInt(old.blockNumber) + 4n);
  const [removed, ...added] = await rpc(2, "eth_getFilterChanges", filter);
  assert.deepEqual(removed, { ...oldLog, removed: true });
  assert.deepEqual(added.map((/** @type {any} */ log) => [Number(log.data), log.removed]), [[100, false], [105, false]]);
  assert.deepEqual(heard, [oldLog, removed, ...added]);
  assert.deepEqual(await rpc(2, "eth_getLogs", { ...criteria, fromBlock: reorgs[0].forkSlot }), added);
});

test("a proof at `safe` that waits for finality starts again after a reorg", { skip }, async () => {
  const proof = ask(httpUrl(1), "flotilla_getProof", SYSTEM, [], "safe");
  await sleep(100);
  await promisify(execFile)(binary, ["reorg", "--dir", dir, "--depth", "3"]);
  const { result, error } = await proof;
  assert.ok(result || error?.code === -32002, error?.message);
});
