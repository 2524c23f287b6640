// Stock viem against a running cluster of 40 chains or more: one transaction swaps on chain 7 through the real
// Uniswap V2, settles the actual output on chain 12 and pays a fee on chain 40, or does none of it.
//
// Usage: node tests/swap-settle-fee.mjs http://127.0.0.1:8545

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { declaration, errorsAbi, getJournal, leg, run, systemAddress } from "@flotilla/sdk";
import { encodeErrorResult, parseEther, parseEventLogs } from "viem";
import { devAccount, read } from "../examples/flotilla.mjs";
import { setUp } from "../examples/swap-settle-fee/set-up.mjs";

/** @import { AccessList, Hex, TransactionReceipt } from "viem" */
/** @import { Contract } from "../examples/flotilla.mjs" */
/** @typedef {ReturnType<typeof run> & { accessList: AccessList }} Request */

const FINAL_WITHIN_MS = 120_000;
const AMOUNT = parseEther("10");

const trader = devAccount(5);
const { market, ledger, till, base, quote, router, desk, settlement, feeBox } = await setUp(trader);
const chains = [market, ledger, till];
/** @type {bigint} */
const fee = await read(feeBox, "FEE");

/** Everything that the transaction could change, on all three chains. @param {"latest" | "finalized"} blockTag */
async function snapshot(blockTag) {
  const { address } = trader;
  /** @type {(contract: Contract, functionName: string, ...args: unknown[]) => Promise<any>} */
  const view = (contract, functionName, ...args) => read(contract, functionName, args, blockTag);
  return {
    nonces: await Promise.all(chains.map((chain) => chain.getTransactionCount({ address, blockTag }))),
    coins: await Promise.all(chains.map((chain) => chain.getBalance({ address, blockTag }))),
    base: await view(base, "balanceOf", address),
    quoted: (await view(router, "getAmountsOut", AMOUNT, [base.address, quote.address]))[1],
    proceeds: await view(quote, "balanceOf", desk.address),
    settled: await view(settlement, "settled", address),
    paid: await view(feeBox, "paid", address),
    collected: await till.getBalance({ address: feeBox.address, blockTag }),
  };
}

/** @param {Awaited<ReturnType<typeof snapshot>>} state @param {TransactionReceipt} receipt */
function withNonceAndGas(state, { gasUsed, effectiveGasPrice }) {
  const { nonces, coins } = state;
  return { ...state, nonces: nonces.with(0, nonces[0] + 1), coins: coins.with(0, coins[0] - gasUsed * effectiveGasPrice) };
}

const trade = (/** @type {bigint} */ feePaid) =>
  run(leg({ ...desk, functionName: "sell", args: [AMOUNT, 0n] }), leg({ ...feeBox, functionName: "pay", value: feePaid }));

/** Sends a transaction that must revert with `data`. @param {Request} request @param {Hex} data */
async function expectNoEffect(request, data) {
  await assert.rejects(market.call(request), (/** @type {any} */ error) => error.walk().data === data);
  const before = await snapshot("latest");
  const receipt = await market.sendTransactionSync({ ...request, gas: 1_000_000n, throwOnReceiptRevert: false });
  assert.deepEqual([receipt.status, receipt.logs], ["reverted", []]);
  assert.deepEqual(await snapshot("latest"), withNonceAndGas(before, receipt));
  for (const chain of [ledger, till]) {
    await assert.rejects(chain.getTransactionReceipt({ hash: receipt.transactionHash }), /could not be found/);
  }
  return receipt;
}

const before = await snapshot("latest");
const hash = await market.sendTransaction({ ...trade(fee), accessList: declaration([ledger.chain.id]) });
const receipt = await market.waitForTransactionReceipt({ hash, pollingInterval: 50 });
assert.equal(receipt.status, "success");
const charged = withNonceAndGas(before, receipt);
const after = await snapshot("latest");
assert.ok(after.quoted < before.quoted, "the sale moved the price");
assert.deepEqual(after, {
  ...charged,
  coins: charged.coins.with(2, before.coins[2] - fee),
  base: before.base - AMOUNT,
  quoted: after.quoted,
  proceeds: before.quoted,
  settled: before.quoted,
  paid: fee,
  collected: fee,
});
const crossings = (await getJournal(market, { hash }))?.map(({ toChain, success, undone }) => [toChain, success, undone]);
assert.deepEqual(crossings, [[ledger.chain.id, true, false], [till.chain.id, true, false]]);
const onLedger = await ledger.getTransactionReceipt({ hash });
assert.deepEqual([onLedger.from, onLedger.gasUsed, onLedger.blockNumber], [systemAddress, 0n, receipt.blockNumber]);
const settledEvents = parseEventLogs({ abi: settlement.abi, logs: onLedger.logs }).map(({ args }) => args);
assert.deepEqual(settledEvents, [{ trader: trader.address, amount: before.quoted }]);
console.log("ok: swapped on 7, settled the output on 12, paid on 40, and read all three back");

const feeTooLow = encodeErrorResult({ abi: feeBox.abi, errorName: "FeeTooLow" });
const failed = await expectNoEffect({ ...trade(fee - 1n), accessList: declaration([ledger.chain.id]) }, feeTooLow);
const journal = await getJournal(market, { hash: failed.transactionHash });
assert.deepEqual(journal?.map(({ success, undone }) => [success, undone]), [[true, true], [false, false]]);
console.log("ok: a failing last leg changed only the nonce and gas");

const undeclared = encodeErrorResult({ abi: errorsAbi, errorName: "UndeclaredChain", args: [BigInt(ledger.chain.id)] });
const last = await expectNoEffect({ ...trade(fee), accessList: declaration([till.chain.id]) }, undeclared);
console.log("ok: an undeclared chain changed only the nonce and gas");

const deadline = Date.now() + FINAL_WITHIN_MS;
for (const chain of chains) {
  while ((await chain.getBlock({ blockTag: "finalized" })).number < last.blockNumber) {
    assert.ok(Date.now() < deadline, `${chain.chain.name} did not finalize slot ${last.blockNumber}`);
    await sleep(200);
  }
  const block = await chain.getBlock({ blockNumber: receipt.blockNumber });
  assert.ok(block.transactions.includes(hash));
  /** @type {{ state: string }} */
  const { state } = await chain.transport.request({ method: "flotilla_getTransactionStatus", params: [hash] });
  assert.equal(state, "final");
}
assert.deepEqual(await snapshot("finalized"), withNonceAndGas(withNonceAndGas(after, failed), last));
console.log("ok: final on all three chains");
