// A contract on chain 5 borrows on chain 3, trades on chain 9 and repays, in one transaction.

import assert from "node:assert/strict";
import { formatEther, parseEther } from "viem";
import { call, chainId, compile, connect, declare, deploy, devAccount, printJournal, send } from "../flotilla.mjs";

/** @import { Contract } from "../flotilla.mjs" */

const LOAN = parseEther("100");
const { Lender, Opportunity, Borrower } = compile(new URL("FlashLoan.sol", import.meta.url));
const [bank, home, market] = [3, 5, 9].map((number) => connect(number, devAccount(4)));

const remote = (/** @type {Contract} */ { client, address }) => ({ chainId: chainId(client), account: address });
const balance = (/** @type {Contract} */ { client, address }) => client.getBalance({ address });

const lender = await deploy(bank, Lender, [], LOAN);
const opportunity = await deploy(market, Opportunity, [], parseEther("1"));
const borrower = await deploy(home, Borrower, [remote(lender), remote(opportunity)]);
const accessList = declare(bank, market);

// Its gas is given, because estimating it would already report the revert.
const theft = await home.sendTransactionSync({ ...call(borrower, "trade", [LOAN, false]), accessList, gas: 1_000_000n, throwOnReceiptRevert: false });
console.log(`keeping the loan: ${theft.status}`);
await printJournal(home, theft);
assert.equal(theft.status, "reverted");
assert.deepEqual([await balance(lender), await balance(opportunity)], [LOAN, parseEther("1")]);

const receipt = await send(home, { ...call(borrower, "trade", [LOAN, true]), accessList });
console.log(`repaying it: ${receipt.status}`);
await printJournal(home, receipt);
assert.deepEqual([await balance(lender), await balance(opportunity)], [LOAN + LOAN / 1000n, 0n]);
console.log(`the lender now has ${formatEther(await balance(lender))} on chain 3`);
