// A block never changes, and what BLOCKHASH gives for it is unknown until its seal.
// @ts-check

import assert from "node:assert/strict";
import { test } from "node:test";
import { toHex, zeroHash } from "viem";
import { openSocket } from "./socket.mjs";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "2", "--slot-ms", "300");
const { ask, eventually, newUser, reached, rpc, socketUrl } = await import("./support.mjs");
const { paused, reorg, restart, skip, urlAt } = await import("./tools/operator.mjs");

const HISTORY = "0x0000F90827F1C53a10cb7A02335B175320002935";

/** @param {string} id */
const block = (id, chain = 1) => rpc(chain, "eth_getBlockByNumber", id, false);
/** @param {string} number */
const word = (number) => toHex(BigInt(number), { size: 32 });
/** A creation that logs and returns `blockhash(number)`, after a zero byte. @param {string} number */
const readHash = (number) => ({ data: `0x7f${word(number).slice(2)}4060015260206001a060215ff3` });

test("a block is the same unverified, final, after a reorg above it, and on a restarted gateway", { skip }, async (t) => {
  const [{ sign }, socket] = [await newUser(1), await openSocket(socketUrl(1))];
  t.after(socket.close);
  const heads = await socket.subscribe("newHeads");
  const first = await paused("verifier", async () => block((await rpc(1, "eth_sendRawTransactionSync", await sign(0))).blockNumber));
  assert.ok(BigInt(first.stateRootBlock) < BigInt(first.number));
  await reorg(0);
  await reached("finalized", first.number);
  assert.deepEqual(await block(first.number), first);
  assert.equal(first.stateRoot, (await rpc(1, "flotilla_getSlot", first.stateRootBlock)).blocks[0].stateRoot);
  assert.deepEqual({ ...first, ...(await eventually(() => heads.find((head) => head.hash === first.hash))) }, first);

  t.after(await restart("gateway-1"));
  const elsewhere = () => ask(urlAt(1, 1), "eth_getBlockByHash", first.hash, false).catch(() => undefined);
  assert.deepEqual(await eventually(async () => (await elsewhere())?.result), first);
});

test("blocks sealed after a verdict show that slot's root, or a later one's", async () => {
  const { blockNumber } = await rpc(2, "eth_sendRawTransactionSync", await (await newUser(2)).sign(0));
  await reached("safe", blockNumber);
  // The builder has seen the verdict once it has seen the next seal.
  const number = BigInt(await rpc(2, "eth_blockNumber")) + 2n;
  await reached("latest", number);
  const { stateRoot, stateRootBlock } = await block(toHex(number), 2);
  assert.ok(BigInt(stateRootBlock) >= BigInt(blockNumber));
  assert.equal(stateRoot, (await rpc(2, "flotilla_getProof", HISTORY, [], stateRootBlock)).stateRoot);
});

test("a transaction's BLOCKHASH and EIP-2935's contract give the evmHash, and parentHash gives the hash", async () => {
  const { sign } = await newUser(2);
  const { number, hash, evmHash } = await block("latest", 2);
  const { logs } = await rpc(2, "eth_sendRawTransactionSync", await sign(0, { to: undefined, ...readHash(number) }));
  assert.equal(logs[0].data, evmHash);
  assert.equal(await rpc(2, "eth_call", { to: HISTORY, data: word(number) }, "latest"), evmHash);
  assert.equal((await block(toHex(BigInt(number) + 1n), 2)).parentHash, hash);
  assert.notEqual((await block(number, 1)).evmHash, evmHash);
});

test("no answer about the open block holds what BLOCKHASH will give for it", { skip }, async () => {
  const { sign } = await newUser(1);
  let nonce = 0;
  const [number, answers] = await eventually(async () => {
    const receipt = await rpc(1, "eth_sendRawTransactionSync", await sign(nonce++));
    const open = receipt.blockNumber;
    const [call, next] = [readHash(open), { number: toHex(BigInt(open) + 1n) }];
    const preview = (/** @type {string} */ tag) => [
      rpc(1, "eth_call", call, tag, {}, next),
      rpc(1, "debug_traceCall", call, tag, { tracer: "callTracer", blockOverrides: next }),
      rpc(1, "eth_simulateV1", { blockStateCalls: [{ calls: [call] }, { calls: [call] }] }, tag),
    ];
    return paused("builder", async () => {
      const previews = await Promise.all(["latest", "pending"].flatMap(preview));
      const pending = await block("pending");
      return pending.number === open ? [open, { receipt, previews, pending }] : undefined;
    });
  });
  await reached("latest", number);
  const result = await rpc(1, "eth_call", { to: HISTORY, data: word(number) }, "latest");
  assert.doesNotMatch(JSON.stringify(answers), new RegExp(result.slice(2)));
  assert.deepEqual([answers.pending.evmHash, answers.previews[0]], [null, `${zeroHash}00`]);
});

test("a reorg gives each reopened block another evmHash", { skip }, async () => {
  const old = await paused("verifier", async () => {
    const sealed = await block((await block("pending")).number);
    await paused("builder", async () => {
      await eventually(async () => {
        await reorg(Number(await rpc(1, "eth_blockNumber")) - Number(sealed.number) + 1);
        return BigInt(await rpc(1, "eth_blockNumber")) < BigInt(sealed.number);
      });
    });
    return sealed;
  });
  await reached("latest", old.number);
  const redone = await block(old.number);
  assert.equal(redone.parentHash, old.parentHash);
  assert.notEqual(redone.evmHash, old.evmHash);
});
