// A market maker. It hears of a fill as soon as it is executed, without waiting for the block, and quotes again.

import { EventEmitter, once } from "node:events";
import { RefusedError, createSender, leg, run } from "@flotilla/sdk";
import { decodeEventLog, encodeEventTopics, webSocket } from "viem";

/** @import { Client, Contract } from "../flotilla.mjs" */
/** @import { Address, RpcLog } from "viem" */
/** @typedef {{ maker: Address, taker: Address, makerBuys: boolean, size: bigint }} Fill */

export const FAIR_PRICE = 1000n;
export const HALF_SPREAD = 5n;
export const SIZE = 10n;
/** A quote that cannot run by then is stale. */
const QUOTE_LIFETIME_MS = 2000;

/**
 * Emits "fill" with each log, and then "quoted" with the position that it quoted for.
 * @param {Client} client @param {Contract} book @param {number[]} chainIds where a fill settles
 */
export async function startMaker(client, book, chainIds) {
  const { abi, address } = book;
  const events = new EventEmitter();
  let position = 0n;
  // A quote may meet an order that no simulation saw, so the chains are given. Fixed gas saves a round trip.
  const sender = createSender(client, { chainIds, gas: 1_000_000n, expiresInMs: QUOTE_LIFETIME_MS, throwOnRevert: false });
  /** It starts from the time, so that it still rises after a restart. */
  let newest = BigInt(Date.now()) * 1000n;
  /** @type {Set<Promise<unknown>>} */
  const underWay = new Set();

  /** Replaces both quotes in one transaction, without waiting for earlier ones. The more shares it has bought, the lower it quotes. */
  function quote() {
    const [serial, quotedFor, middle] = [++newest, position, FAIR_PRICE - position];
    const legs = [
      leg({ ...book, functionName: "requireNewest", args: [serial] }),
      ...[true, false].map((buys) => leg({ ...book, functionName: "cancelAll", args: [buys] })),
      leg({ ...book, functionName: "place", args: [true, middle - HALF_SPREAD, SIZE] }),
      leg({ ...book, functionName: "place", args: [false, middle + HALF_SPREAD, SIZE] }),
    ];
    // Quoting twice does no harm, so it need not wait for proof that the first never runs.
    const again = () => serial === newest && quote();
    /** After a refusal for load, the sender tries this one again until it expires. @type {NodeJS.Timeout | undefined} */
    let expiry;
    const onRefusal = (/** @type {unknown} */ error) =>
      /overloaded/.test(`${error}`) ? (expiry = setTimeout(again, QUOTE_LIFETIME_MS)) : /expired/.test(`${error}`) && again();
    const sent = sender.send({ ...run(...legs), onRefusal }).then(
      ({ status }) => {
        if (status === "success") events.emit("quoted", quotedFor);
        else if (serial === newest) events.emit("error", new Error("the newest quote reverted"));
      },
      (error) => (error instanceof RefusedError && error.reason ? again() : events.emit("error", error)),
    );
    underWay.add(sent);
    sent.finally(() => (clearTimeout(expiry), underWay.delete(sent)));
  }

  /** @param {RpcLog} log */
  function onFill(log) {
    const { maker, taker, makerBuys, size } = /** @type {Fill} */ (/** @type {unknown} */ (decodeEventLog({ abi, ...log }).args));
    // Its own new quote can meet an order that waits, so it may be on either side.
    const side = BigInt(maker === client.account.address) - BigInt(taker === client.account.address);
    if (side === 0n) return;
    const bought = side * (makerBuys ? size : -size);
    // A reorg sends the log again with `removed`, and its redo sends whatever then happens.
    position += log.removed ? -bought : bought;
    events.emit("fill", log);
    quote();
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
  quote();
  await once(events, "quoted");

  async function stop() {
    await subscription?.unsubscribe();
    while (underWay.size > 0) await Promise.all(underWay);
    (await socket?.getRpcClient())?.close();
  }
  return { events, stop };
}
