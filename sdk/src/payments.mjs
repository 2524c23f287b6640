// Finds payments. Coin that a contract sends within a chain has no log, so logs alone do not show them all.

import { toHex } from "viem";
import { getStatus, read } from "./gateway.mjs";
import { optionalNumber, wholeNumber } from "./numbers.mjs";

/** @import { Address, Client, Hash, Hex } from "viem" */
/** @typedef {{ type: string, chainId: Hex, from: Address, to: Address, value?: Hex, error?: string, calls?: Call[] }} Call */
/** @typedef {{ transactionHash: Hash, index: number, from: Address, to: Address, value: bigint }} CoinPayment */
/** @typedef {CoinPayment & { chainId: number, blockNumber: bigint, token: Address | null }} Payment */

const TRACER = { tracer: "callTracer", tracerConfig: { onlyPayments: true } };

/**
 * The next final payments of coin and ERC-20 tokens, from a history server or a follower. Store `cursor` with what you
 * credit. Without one it starts at `fromBlock`, or else at genesis. A payment of the coin has no `token`.
 * @param {Client} client
 * @param {{ cursor?: Hex | null, to?: Address | Address[], from?: Address | Address[], token?: Address | "coin" | (Address | "coin")[], fromBlock?: bigint, toBlock?: bigint, signal?: AbortSignal }} [query]
 * @returns {Promise<{ payments: Payment[], cursor: Hex, hasMore: boolean, nextBlock: bigint }>}
 */
export async function getPaymentsAfter(client, { cursor = null, fromBlock, toBlock, signal, ...terms } = {}) {
  const ends = [optionalNumber("fromBlock", fromBlock), optionalNumber("toBlock", toBlock)].map((end) => (end === undefined ? end : toHex(end)));
  const page = await read(client, "flotilla_getPaymentsAfter", [{ ...terms, fromBlock: ends[0], toBlock: ends[1] }, cursor], signal);
  /** @param {Record<keyof Payment, any>} it @returns {Payment} */
  const parse = (it) => ({ ...it, chainId: Number(it.chainId), blockNumber: BigInt(it.blockNumber), index: Number(it.index), value: BigInt(it.value) });
  return { ...page, payments: page.payments.map(parse), nextBlock: BigInt(page.nextBlock) };
}

/**
 * From traces, so it suits only a quiet network. Every payment of the coin in one final block of the client's chain, in order. `index` counts within a transaction.
 * It throws unless it can give them all.
 * @param {Client} client @param {{ blockNumber: bigint, signal?: AbortSignal }} block @returns {Promise<CoinPayment[]>}
 */
export async function getCoinPayments(client, { blockNumber, signal }) {
  blockNumber = wholeNumber("blockNumber", blockNumber);
  const [{ finalSlot }, chainId] = await Promise.all([getStatus(client, signal), read(client, "eth_chainId", [], signal)]);
  if (blockNumber > finalSlot) throw new RangeError(`block ${blockNumber} is not final yet`);
  return (await traceBlock(client, toHex(blockNumber), signal)).flatMap(({ txHash, result }) =>
    [...paymentsIn(result, chainId)].map(({ from, to, value = "0x0" }, index) => ({ transactionHash: txHash, index, from, to, value: BigInt(value) })),
  );
}

/** @param {Client} client @param {Hex} number @param {AbortSignal} [signal] @returns {Promise<{ txHash: Hash, result: Call }[]>} */
async function traceBlock(client, number, signal) {
  try {
    return await read(client, "debug_traceBlockByNumber", [number, TRACER], signal);
  } catch {
    // A block can take too long, or too much memory, for one request. Any other failure comes again below.
    const traces = [];
    for (const txHash of (await read(client, "eth_getBlockByNumber", [number, false], signal)).transactions) {
      traces.push({ txHash, result: await read(client, "debug_traceTransaction", [txHash, TRACER], signal) });
    }
    return traces;
  }
}

/** @param {Call} call @param {Hex} chainId @returns {Generator<Call>} */
function* paymentsIn(call, chainId) {
  if (call.error) return;
  const moves = call.from !== call.to && !["DELEGATECALL", "CALLCODE"].includes(call.type);
  if (moves && call.chainId === chainId && BigInt(call.value ?? 0)) yield call;
  for (const inner of call.calls ?? []) yield* paymentsIn(inner, chainId);
}
