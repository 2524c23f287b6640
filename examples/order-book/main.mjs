// An order book on chain 7 settles on chain 12, and a bot makes its market.

import assert from "node:assert/strict";
import { on, once } from "node:events";
import { write } from "@flotilla/sdk";
import { getContractAddress } from "viem";
import { compile, connect, deploy, devAccount, printJournal, read } from "../flotilla.mjs";
import { FAIR_PRICE, HALF_SPREAD, startMaker } from "./maker.mjs";

const [COINS, SHARES] = [0, 1];
const [maker, taker] = [devAccount(5), devAccount(6)];
const [market, ledger, takerClient] = [connect(7, maker), connect(12, maker), connect(7, taker)];
const { Book, Clearing } = compile(new URL("OrderBook.sol", import.meta.url));

// The book and the clearing name each other, so one address is worked out ahead.
const bookAddress = getContractAddress({ from: maker.address, nonce: BigInt(await market.getTransactionCount(maker)) });
const clearing = await deploy(ledger, Clearing, [market.chain.id, bookAddress, maker.address, 1000n]);
const book = await deploy(market, Book, [ledger.chain.id, clearing.address]);
await write(ledger, { ...clearing, functionName: "deposit", args: [maker.address], value: 1_000_000n });
const bot = await startMaker(market, book, [clearing.chainId]);

// An order that matches on chain 7 but cannot be paid for on chain 12 leaves the book as it was.
await assert.rejects(write(takerClient, { ...book, functionName: "place", args: [true, 2000n, 1n] }), /not enough funds/);
await write(ledger, { ...clearing, functionName: "deposit", args: [taker.address], value: 100_000n });

let [shares, coins] = [0n, 100_000n];
for (const amount of [3n, 10n, -4n, 7n, -10n, -6n, 10n]) {
  const buys = amount > 0n;
  const price = await read(book, "bestPrice", [!buys]);
  assert.equal(price, FAIR_PRICE + shares + (buys ? HALF_SPREAD : -HALF_SPREAD));
  const heard = once(bot.events, "fill").then(([log]) => ({ log, at: performance.now() }));
  const quoted = once(bot.events, "quoted");

  const receipt = await write(takerClient, { ...book, functionName: "place", args: [buys, price, buys ? amount : -amount] });
  const receiptAt = performance.now();

  [shares, coins] = [shares + amount, coins - amount * price];
  const { log, at } = await heard;
  assert.equal(log.transactionHash, receipt.transactionHash);
  assert.deepEqual(await quoted, [-shares]);
  const lag = at - receiptAt;
  console.log(`${buys ? "bought" : "sold"} ${buys ? amount : -amount} at ${price}; the maker knew ${Math.abs(lag).toFixed(1)} ms ${lag < 0 ? "before" : "after"} the taker`);
  assert.deepEqual([await read(clearing, "balanceOf", [SHARES, taker.address]), await read(clearing, "balanceOf", [COINS, taker.address])], [shares, coins]);
}

// The bot can be the taker too. After this sale, its new ask meets a bid that was waiting behind its own.
const [bid, quotes] = [await read(book, "bestPrice", [true]), on(bot.events, "quoted", { signal: AbortSignal.timeout(60_000) })];
await write(takerClient, { ...book, functionName: "place", args: [true, bid, 4n] });
await write(takerClient, { ...book, functionName: "place", args: [false, bid, 10n] });
for await (const [position] of quotes) if (position === -4n) break;
coins += 6n * bid;
await bot.stop();

console.log(`the taker withdraws its ${coins} wei on chain 12`);
await printJournal(market, await write(takerClient, { ...book, functionName: "withdraw", args: [taker.address, coins] }));
assert.equal(await ledger.getBalance(clearing), 1_100_000n - coins);
