// One signature swaps on chain 7, settles the actual output on chain 12 and pays a fee on chain 40.

import assert from "node:assert/strict";
import { formatEther, parseEther } from "viem";
import { declare, devAccount, leg, printJournal, read, run, send } from "../flotilla.mjs";
import { setUp } from "./set-up.mjs";

const trader = devAccount(1);
const { market, ledger, quote, desk, settlement, feeBox } = await setUp(trader);

const receipt = await send(market, {
  ...run(leg(desk, "sell", [parseEther("10"), parseEther("19")]), leg(feeBox, "pay", [], await read(feeBox, "FEE"))),
  // The legs declare chains 7 and 40. The desk goes on to chain 12, so that one is listed.
  accessList: declare(ledger),
});
console.log(`${receipt.transactionHash} used ${receipt.gasUsed} gas`);
await printJournal(market, receipt);

const settled = await read(settlement, "settled", [trader.address]);
assert.equal(settled, await read(quote, "balanceOf", [desk.address]));
console.log(`sold 10 on chain 7, settled ${formatEther(settled)} on chain 12`);
console.log(`paid ${formatEther(await read(feeBox, "paid", [trader.address]))} on chain 40`);
