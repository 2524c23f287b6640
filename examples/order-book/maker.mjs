// A market maker. It hears of a fill as soon as it is executed, without waiting for the block, and quotes again.

import { EventEmitter } from "node:events";
import { decodeEventLog, encodeEventTopics, webSocket } from "viem";
import { leg, run, send } from "../flotilla.mjs";

/** @import { Contract } from "../flotilla.mjs" */
/** @import { AccessList, Address, RpcLog } from "viem" */
/** @typedef {{ maker: Address, taker: Address, makerBuys: boolean, size: bigint }} Fill */

export const FAIR_PRICE = 1000n;
export const HALF_SPREAD = 5n;
export const SIZE = 10n;

/**
 * Emits "fill" with each log, and then "quoted" with the position that it quoted for.
 * @param {Contract} book with the maker's client @param {AccessList} accessList
 */
export async function startMaker(book, accessList) {
  const { abi, address, client } = book;
  const events = new EventEmitter();
  let position = 0n;
  let stale = true;

  /** Replaces both quotes in one transaction. The more shares it has bought, the lower it quotes. */
  async function quote() {
    // Fills that came during the last send share one new quote.
    if (!stale) return;
    stale = false;
    const [quotedFor, middle] = [position, FAIR_PRICE - position];
    const cancels = [true, false].map((buys) => leg(book, "cancelAll", [buys]));
    const orders = [leg(book, "place", [true, middle - HALF_SPREAD, SIZE]), leg(book, "place", [false, middle + HALF_SPREAD, SIZE])];
    // Fixed gas saves the round trip of an estimate.
    await send(client, { ...run(...cancels, ...orders), accessList, gas: 1_000_000n });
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
