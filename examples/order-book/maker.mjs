// A market maker. It hears of a fill as soon as it is executed, without waiting for the block, and quotes again.

import { EventEmitter } from "node:events";
import { leg, run, send } from "@flotilla/sdk";
import { decodeEventLog, encodeEventTopics, webSocket } from "viem";

/** @import { Client, Contract } from "../flotilla.mjs" */
/** @import { Address, RpcLog } from "viem" */
/** @typedef {{ maker: Address, taker: Address, makerBuys: boolean, size: bigint }} Fill */

export const FAIR_PRICE = 1000n;
export const HALF_SPREAD = 5n;
export const SIZE = 10n;

/**
 * Emits "fill" with each log, and then "quoted" with the position that it quoted for.
 * @param {Client} client @param {Contract} book @param {number[]} chainIds where a fill settles
 */
export async function startMaker(client, book, chainIds) {
  const { abi, address } = book;
  const events = new EventEmitter();
  let position = 0n;
  let stale = true;

  /** Replaces both quotes in one transaction. The more shares it has bought, the lower it quotes. */
  async function quote() {
    // Fills that came during the last send share one new quote.
    if (!stale) return;
    stale = false;
    const [quotedFor, middle] = [position, FAIR_PRICE - position];
    const cancels = [true, false].map((buys) => leg({ ...book, functionName: "cancelAll", args: [buys] }));
    const bid = leg({ ...book, functionName: "place", args: [true, middle - HALF_SPREAD, SIZE] });
    const ask = leg({ ...book, functionName: "place", args: [false, middle + HALF_SPREAD, SIZE] });
    // A quote may meet an order that no simulation saw, so the chains are given. Fixed gas saves a round trip.
    await send(client, { ...run(...cancels, bid, ask), chainIds, gas: 1_000_000n });
    events.emit("quoted", quotedFor);
  }

  let quoting = Promise.resolve();
  /** @param {RpcLog} log */
  function onFill(log) {
    const { maker, taker, makerBuys, size } = /** @type {Fill} */ (/** @type {unknown} */ (decodeEventLog({ abi, ...log }).args));
    // Its own new quote can meet an order that waits, so it may be on either side.
    const side = BigInt(maker === client.account.address) - BigInt(taker === client.account.address);
    if (side === 0n) return;
    const bought = side * (makerBuys ? size : -size);
    // A reorg sends the log again with `removed`, and its redo sends whatever then happens.
    position += log.removed ? -bought : bought;
    stale = true;
    events.emit("fill", log);
    quoting = quoting.then(quote).catch((error) => void events.emit("error", error));
  }

  // Fills during a lost connection would be missed, so that is an error. Start again from the clearing's balances.
  const socket = webSocket(client.chain.rpcUrls.default.http[0].replace(/^http/, "ws"), { reconnect: false })({}).value;
  const topics = encodeEventTopics({ abi, eventName: "Filled" });
  const subscription = await socket?.subscribe({
    // @ts-expect-error: viem's types list only Ethereum's subscriptions.
    params: ["flotilla_executedLogs", { address, topics }],
    onData: ({ result }) => onFill(result),
    onError: (error) => events.emit("error", error),
  });
  await (quoting = quoting.then(quote));

  async function stop() {
    await subscription?.unsubscribe();
    await quoting;
    (await socket?.getRpcClient())?.close();
  }
  return { events, stop };
}
