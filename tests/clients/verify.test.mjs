// What an outsider with no keys can check. `verify` needs FLOTILLA_BINARY.
// @ts-check

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { promisify } from "node:util";
import { blake3 } from "@noble/hashes/blake3";
import { concat, hexToBytes, keccak256, pad, toHex, zeroHash } from "viem";
import { openProof } from "./proof.mjs";
import { GATEWAY, SYSTEM, ask, calldata, chainId, failure, httpUrl, newCounter, newUser, reached, rpc } from "./support.mjs";

const { FLOTILLA_BINARY: binary = "" } = process.env;
const skip = !binary && "no binary was given";

const [near, far, { sign }] = [await newCounter(1), await newCounter(2), await newUser(1)];
const accessList = [{ address: SYSTEM, storageKeys: [toHex(chainId(2), { size: 32 })] }];
/** @param {number} nonce @returns {Promise<string>} Its slot. */
async function addBoth(nonce) {
  const raw = await sign(nonce, { to: near, data: calldata("addBoth", BigInt(chainId(2)), far, 1n, 2n), accessList });
  const { blockNumber } = await rpc(1, "eth_sendRawTransactionSync", raw);
  await reached("latest", blockNumber);
  return blockNumber;
}
const [first, second] = [await addBoth(0), await addBoth(1)];

/** @param {string} gateway @param {string[]} flags */
const verify = (gateway, ...flags) => promisify(execFile)(binary, ["verify", "--gateway", gateway, "--slot", String(Number(second)), ...flags]);

/** A gateway that passes each reply through `change`.
 * @param {import("node:test").TestContext} t @param {(method: string, reply: import("./support.mjs").Reply) => object} change */
async function tampering(t, change) {
  const server = createServer(async (request, response) => {
    const { method, params } = /** @type {any} */ (await json(request));
    response.end(JSON.stringify(change(method, await ask(httpUrl(1), method, ...params))));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  return `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
}

test("`verify --gateway` replays a slot, whole or on one chain", { skip }, async () => {
  const { hash } = await rpc(1, "flotilla_getSlot", second);
  for (const flags of [[], ["--chain", "2"]]) {
    const { stdout, stderr } = await verify(GATEWAY, ...flags);
    assert.match(stdout, new RegExp(`^valid: slot ${Number(second)}, .* record ${hash}`));
    assert.equal(stderr, "");
  }
});

// Before the rebuilds, which can outlast the state that is kept.
test("a proof gives the values and the root of its own slot", async () => {
  await reached("safe", second);
  for (const [slot, count] of [[second, "0x4"], [first, "0x2"]]) {
    const proof = await rpc(2, "flotilla_getProof", far, ["0x0", "0x5"], slot);
    assert.deepEqual(proof.storage.map((/** @type {any} */ item) => item.value), [count, "0x0"]);
    assert.deepEqual(openProof(proof), { stateRoot: proof.stateRoot, values: [count, "0x0"] });
    assert.equal(proof.nonce, "0x1");
    assert.equal(proof.stateRoot, (await rpc(2, "flotilla_getSlot", slot)).blocks[1].stateRoot);
  }
  const twice = await rpc(2, "flotilla_getProof", far, ["0x0", "0x1", "0x0"], first);
  assert.deepEqual(openProof(twice), { stateRoot: twice.stateRoot, values: ["0x2", "0x0", "0x2"] });
  // Among so many, some absent keys end at the leaf of one that is present.
  for (let round = 0; round < 40; round++) {
    const keys = Array.from({ length: 64 }, (_, place) => toHex(place === round ? 0 : 64 * round + place + 1));
    const proof = await rpc(2, "flotilla_getProof", far, keys, first);
    assert.deepEqual(openProof(proof), { stateRoot: proof.stateRoot, values: keys.map((key) => (key === "0x0" ? "0x2" : "0x0")) });
  }
  assert.equal((await failure(2, "flotilla_getProof", far, Array(65).fill("0x0"), first)).code, -32602);
  assert.match((await failure(2, "flotilla_getProof", far, [], "pending")).message, /not verified yet/);
});

test("the proof checker takes no field on the reply's word", async () => {
  const proof = await rpc(2, "flotilla_getProof", far, ["0x0"], first);
  for (const lie of [{ balance: "0x1" }, { nonce: "0x2" }, { codeHash: zeroHash }, { storage: [{ key: zeroHash, value: "0x0" }] }]) {
    assert.throws(() => openProof({ ...proof, ...lie }), /the proof shows/);
  }
  const signer = await rpc(1, "flotilla_getProof", (await rpc(1, "eth_getBlockByNumber", first, true)).transactions[0].from, [], first);
  assert.equal(openProof(signer).stateRoot, signer.stateRoot);
});

test("the proof checker lets no leaf hide in another shard", () => {
  // A chain whose only leaf is one account's, with a nonce of 1. Either of two shards gives the same root with it.
  const [path, value] = [blake3(pad(hexToBytes(far), { dir: "right", size: 64 })), Uint8Array.of(1, 1, 1, 0, 0)];
  const valueHash = blake3(concat([pad(value, { dir: "right", size: 63 }), Uint8Array.of(value.length)]));
  const leaf = blake3(concat([path, valueHash])).map((byte, at) => (at > 0 ? byte : byte | 0x80));
  const witness = (/** @type {number[]} */ ...bytes) => toHex(Uint8Array.of(2, 1, ...bytes));
  /** @param {`0x${string}`} nonce @param {`0x${string}`[]} pair The account's own shard first. */
  const open = (nonce, pair) => openProof({ address: far, nonce, balance: "0x0", codeHash: keccak256("0x"), storage: [], proof: path[0] < 0x80 ? pair : pair.toReversed() });
  assert.equal(open("0x1", [witness(2, value.length, ...value), witness(0)]).stateRoot, toHex(leaf));
  assert.throws(() => open("0x0", [witness(0), witness(1, ...leaf)]), /only leaf is hidden/);
  assert.throws(() => open("0x0", [witness(0), witness(3, ...path, ...valueHash)]), /out of place/);
});

test("it rebuilds witnesses that the network no longer has", { skip }, async (t) => {
  const pruned = { error: { code: -32000, message: "witnesses are kept from slot 9999" } };
  const { stdout, stderr } = await verify(await tampering(t, (method, reply) => (method === "flotilla_getWitness" ? pruned : reply)));
  assert.match(stderr, /rebuilding the witnesses/);
  assert.match(stdout, /^valid/);
});

test("it needs no reply that holds the whole genesis, and works with a gateway that gives no other", { skip }, async (t) => {
  for (const refused of ["flotilla_getGenesis", "flotilla_getGenesisBytes"]) {
    const gateway = await tampering(t, (method, reply) => (method === refused ? { error: { code: -32005, message: "no" } } : reply));
    for (const flags of [[], ["--rebuild"]]) assert.match((await verify(gateway, ...flags)).stdout, /^valid/);
  }
  const piece = async (/** @type {number[]} */ ...range) => (await rpc(1, "flotilla_getGenesisBytes", ...range.map((at) => toHex(at)))).bytes;
  assert.equal((await piece(0, 5)) + (await piece(5, 7)).slice(2), await piece(0, 12));
  assert.equal(await piece(2 ** 32, 5), "0x");
  assert.equal((await failure(1, "flotilla_getGenesisBytes", "0x0", "0x400001")).code, -32602);
});

test("it rejects a false root, and a false genesis proves nothing", { skip }, async (t) => {
  const falseRoot = await tampering(t, (method, reply) => {
    if (method === "flotilla_getSlot") reply.result.blocks[1].stateRoot = reply.result.blocks[1].parentStateRoot;
    return reply;
  });
  await assert.rejects(verify(falseRoot), /invalid[^]*chain 2: the record does not lead to the root/);
  const falseGenesis = await tampering(t, (method, reply) => {
    if (method === "flotilla_getGenesis") reply.result.genesis.alloc[`0x${"77".repeat(20)}`] = { balance: "0x1" };
    return reply;
  });
  await assert.rejects(verify(falseGenesis, "--rebuild"), /does not prove the root before/);
});

test("a slot that a reorg replaces during a rebuild is not called invalid", { skip }, async (t) => {
  let isReplaced = false;
  const gateway = await tampering(t, (method, reply) => {
    // The state that is rebuilt is then not the one that the slot began from.
    if (method === "flotilla_getGenesis") reply.result.genesis.alloc[`0x${"77".repeat(20)}`] = { balance: "0x1" };
    isReplaced ||= method === "flotilla_getGenesis";
    if (method === "flotilla_getSlot" && isReplaced) reply.result.hash = zeroHash;
    return reply;
  });
  await assert.rejects(verify(gateway, "--rebuild"), /not checked[^]*the slot changed/);
});

test("block 0 has the root from which slot 1 started", async () => {
  await reached("safe", "0x1");
  const { stateRoot } = await rpc(2, "eth_getBlockByNumber", "0x0", false);
  assert.notEqual(stateRoot, zeroHash);
  assert.equal(stateRoot, (await rpc(2, "flotilla_getSlot", "0x1")).blocks[1].parentStateRoot);
});
