// Runs one seeded scenario on a chain and on anvil, and compares the replies. SEED repeats a run on a new cluster.
// @ts-check

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { getContractAddress, keccak256, parseEther, slice, toHex } from "viem";
import { startAnvil } from "./foundry.mjs";
import { Counter, ask, calldata, chainId, httpUrl, newUser, reached, rpc } from "./support.mjs";

const [CHAIN, STEPS, GAS] = [4, 80, 2_000_000n];
/** Anvil puts each transaction in a block of its own, so places differ. The rest are one side's additions. */
const NOT_COMPARED = new Set([
  "blockHash", "blockNumber", "blockTimestamp", "transactionIndex", "logIndex", "cumulativeGasUsed",
  "blobGasPrice", "blobGasUsed", "branch", "frame", "rank", "revisions", "chainId",
]);

/** Errors are compared by code and data. @param {import("./support.mjs").Reply} reply */
const comparable = ({ result, error }) =>
  JSON.parse(JSON.stringify({ result, code: error?.code, data: error?.data }), (key, value) => (NOT_COMPARED.has(key) ? undefined : value));

test("a seeded scenario gets the same replies as from anvil", async (t) => {
  const seed = process.env.SEED ?? randomUUID();
  t.diagnostic(`SEED=${seed}`);
  let word = keccak256(toHex(seed));
  /** @param {number} bound */
  const below = (bound) => BigInt((word = keccak256(word))) % BigInt(bound);
  const { url: anvil, stop } = await startAnvil("--chain-id", String(chainId(CHAIN)), "--hardfork", "osaka");
  t.after(stop);
  const { sign, address: from } = await newUser(CHAIN, word);
  await ask(anvil, "anvil_setBalance", from, toHex(parseEther("1")));
  const [baseFee, fromBlock] = [await rpc(CHAIN, "eth_gasPrice"), await rpc(CHAIN, "eth_blockNumber")];
  /** @param {string} method @param {unknown[]} params */
  async function same(method, ...params) {
    const [ours, theirs] = await Promise.all([httpUrl(CHAIN), anvil].map((url) => ask(url, method, ...params)));
    // A trace's first frame has the transaction's gas limit, as in geth. Anvil takes the intrinsic gas off.
    if (method === "debug_traceTransaction") theirs.result.gas = toHex(GAS);
    // Anvil's receipts lack the revert data, but its traces have it.
    if (theirs.result?.status === "0x0") {
      const { output } = (await ask(anvil, "debug_traceTransaction", theirs.result.transactionHash, { tracer: "callTracer" })).result;
      if (output !== "0x") theirs.result.revertReason = output;
    }
    assert.deepEqual({ method, ...comparable(ours) }, { method, ...comparable(theirs) });
    return ours.result;
  }

  const to = getContractAddress({ from, nonce: 0n }).toLowerCase();
  const moves = [
    () => ({ to, data: calldata("add", below(20)), value: below(1000) }),
    () => ({ to, data: calldata("add", 990n + below(20)) }),
    () => ({ to, data: calldata("store", below(3), below(2)) }),
    () => ({ to, data: calldata("divide", below(2)) }),
    () => ({ to, data: calldata("nest", below(4)) }),
    () => ({ to: slice(keccak256(word), 12), value: below(10 ** 9) }),
  ];
  // Anvil would charge a tip, so these leave no room for one.
  const fees = [
    () => ({ maxFeePerGas: BigInt(baseFee), maxPriorityFeePerGas: below(1000) }),
    () => ({ type: "legacy", gasPrice: BigInt(baseFee), maxFeePerGas: undefined, maxPriorityFeePerGas: undefined }),
    () => ({ accessList: [{ address: to, storageKeys: [toHex(below(2), { size: 32 })] }] }),
  ];
  /** @template T @param {(() => T)[]} choices */
  const pick = (choices) => choices[Number(below(choices.length))]();

  let receipt;
  for (let nonce = 0; nonce < STEPS; nonce++) {
    /** @type {{ to?: string, data?: string, value?: bigint }} */
    const move = nonce === 0 ? { to: undefined, data: Counter.bytecode } : pick(/** @type {any} */ (moves));
    const call = { ...move, from, value: toHex(move.value ?? 0) };
    await same("eth_call", call, "latest");
    await ask(anvil, "anvil_setNextBlockBaseFeePerGas", baseFee);
    receipt = await same("eth_sendRawTransactionSync", await sign(nonce, { ...move, ...pick(/** @type {any} */ (fees)), gas: GAS }));
    await same("eth_getTransactionByHash", receipt.transactionHash);
    await same("debug_traceTransaction", receipt.transactionHash, { tracer: "callTracer" });
    for (const method of ["eth_getBalance", "eth_getTransactionCount", "eth_getCode"]) {
      for (const account of [from, move.to ?? to]) await same(method, account, "latest");
    }
    await same("eth_getStorageAt", to, "0x0", "latest");
  }

  await reached("latest", receipt.blockNumber);
  for (const topics of [[], [null, toHex(BigInt(from), { size: 32 })], [null, null, [1, 2, 3].map((n) => toHex(n, { size: 32 }))]]) {
    const ours = await ask(httpUrl(CHAIN), "eth_getLogs", { address: to, topics, fromBlock });
    assert.deepEqual(comparable(ours), comparable(await ask(anvil, "eth_getLogs", { address: to, topics, fromBlock: "0x0" })));
  }
});
