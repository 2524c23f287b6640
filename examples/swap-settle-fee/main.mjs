// One signature swaps on chain 7, settles the actual output on chain 12 and pays a fee on chain 40.

import assert from "node:assert/strict";
import { leg, run, send, waitForFinality } from "@flotilla/sdk";
import { formatEther, parseEther } from "viem";
import { devAccount, printJournal, read } from "../flotilla.mjs";
import { setUp } from "./set-up.mjs";

const trader = devAccount(1);
const { market, quote, desk, settlement, feeBox } = await setUp(trader);

const sale = leg({ ...desk, functionName: "sell", args: [parseEther("10"), parseEther("19")] });
const fee = leg({ ...feeBox, functionName: "pay", value: await read(feeBox, "FEE") });
// The legs declare chains 7 and 40. `send` finds that the desk goes on to chain 12, and declares that too.
const receipt = await send(market, run(sale, fee));
console.log(`${receipt.transactionHash} used ${receipt.gasUsed} gas`);
await printJournal(market, receipt);

const settled = await read(settlement, "settled", [trader.address]);
assert.equal(settled, await read(quote, "balanceOf", [desk.address]));
console.log(`sold 10 on chain 7, settled ${formatEther(settled)} on chain 12`);
console.log(`paid ${formatEther(await read(feeBox, "paid", [trader.address]))} on chain 40`);

const { blockNumber } = await waitForFinality(market, { hash: receipt.transactionHash });
console.log(`final on all three chains, in block ${blockNumber}`);
