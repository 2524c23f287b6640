// A contract on chain 5 borrows on chain 3, trades on chain 9 and repays, in one transaction.

import assert from "node:assert/strict";
import { write } from "@flotilla/sdk";
import { formatEther, parseEther } from "viem";
import { compile, connect, deploy, devAccount, printJournal } from "../flotilla.mjs";

/** @import { Contract } from "../flotilla.mjs" */

const LOAN = parseEther("100");
const { Lender, Opportunity, Borrower } = compile(new URL("FlashLoan.sol", import.meta.url));
const [bank, home, market] = [3, 5, 9].map((number) => connect(number, devAccount(4)));

const remote = (/** @type {Contract} */ { chainId, address }) => ({ chainId, account: address });

const lender = await deploy(bank, Lender, [], LOAN);
const opportunity = await deploy(market, Opportunity, [], parseEther("1"));
const borrower = await deploy(home, Borrower, [remote(lender), remote(opportunity)]);
const balances = () => Promise.all([bank.getBalance(lender), market.getBalance(opportunity)]);

// Its gas is given, because estimating it would already report the revert.
const theft = await write(home, { ...borrower, functionName: "trade", args: [LOAN, false], gas: 1_000_000n, throwOnRevert: false });
console.log(`keeping the loan: ${theft.status}`);
await printJournal(home, theft);
assert.equal(theft.status, "reverted");
assert.deepEqual(await balances(), [LOAN, parseEther("1")]);

const receipt = await write(home, { ...borrower, functionName: "trade", args: [LOAN, true] });
console.log(`repaying it: ${receipt.status}`);
await printJournal(home, receipt);
assert.deepEqual(await balances(), [LOAN + LOAN / 1000n, 0n]);
console.log(`the lender now has ${formatEther(await bank.getBalance(lender))} on chain 3`);
