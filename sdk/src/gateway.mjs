// Reads from a gateway.

import { createClient, formatTransactionReceipt, http, toHex } from "viem";
import { askAny, byHealth, membersOf, watched } from "./members.mjs";
import { defaultSignal, jittered, sleep, unlessAborted } from "./waits.mjs";

/** @import { Client, Hash } from "viem" */
/** @import { Receipt } from "./errors.mjs" */
/** @import { TransactionStatus } from "./lookups.mjs" */
/** @typedef {{ code: number, details: string, data?: { reason?: string, retryAfterMs?: number } }} ErrorReply */

/**
 * A wallet may cache reads, repeat sends or refuse Flotilla's methods, so it is asked only to sign.
 * @param {Client} client @returns {Client}
 */
export function gatewayOf(client) {
  const { account, chain, pollingInterval, transport } = client;
  const isWallet = account?.type === "json-rpc" || transport.type === "custom";
  return isWallet ? createClient({ chain, pollingInterval, transport: http() }) : client;
}

/**
 * A client for each member, the silent ones last. Reads that prove something only together must go to one, since a follower is behind the rest.
 * @param {Client} client @returns {Client[]}
 */
export function nodesOf(client) {
  const gateway = gatewayOf(client);
  const [members, transport] = [membersOf(gateway), { ...gateway.transport, transports: undefined }];
  const requests = members.length > 1 ? byHealth(members).map(watched) : members;
  return requests.map((request) => ({ ...gateway, transport, request: /** @type {Client["request"]} */ (request) }));
}

/** An error, its cause, and so on. @param {unknown} error @returns {any[]} */
export function causesOf(error) {
  const causes = new Set();
  for (let next = error; typeof next === "object" && next && !causes.has(next); next = Reflect.get(next, "cause")) causes.add(next);
  return [...causes];
}

/** The JSON-RPC error behind a failed request, if it was answered. @param {unknown} error @returns {ErrorReply | undefined} */
export const replyOf = (error) => causesOf(error).find(({ name }) => name === "RpcRequestError");

/** Whether a node has said more than that it is unavailable. @param {unknown} error */
const isAnswer = (error) => (replyOf(error)?.code ?? -32002) !== -32002;

/**
 * The wait in milliseconds that a failed request was asked for, by a gateway's `retryAfterMs` or by HTTP's `Retry-After`.
 * @param {unknown} error @returns {number | undefined}
 */
export function retryAfterOf(error) {
  /** @type {string} */
  const header = causesOf(error).find(({ headers }) => headers instanceof Headers)?.headers.get("Retry-After") ?? "";
  const ms = /^\d+$/.test(header) ? Number(header) * 1000 : Date.parse(header) - Date.now();
  return ms > 0 ? ms : replyOf(error)?.data?.retryAfterMs;
}

/**
 * Asks again for as long as it is told when to, and `retryCount` times if it is unavailable.
 * @param {Client} client @param {string} method @param {unknown[]} params @returns {Promise<any>}
 */
export async function read(client, method, params, signal = defaultSignal()) {
  const gateway = gatewayOf(client);
  const [members, { retryCount = 0, retryDelay = 0 }] = [membersOf(gateway), gateway.transport];
  const call = /** @type {any} */ ({ method, params });
  for (let failures = 0; ; ) {
    try {
      return await unlessAborted(signal, members.length > 1 ? askAny(members, call, isAnswer) : gateway.request(call, { retryCount: 0 }));
    } catch (error) {
      const mayRetry = !isAnswer(error) && failures < retryCount;
      const wait = retryAfterOf(error) ?? (mayRetry ? retryDelay * 2 ** failures++ : undefined);
      if (wait === undefined || !(await sleep(jittered(wait), signal))) throw error;
    }
  }
}

/**
 * @param {Client} client @param {AbortSignal} [signal]
 * @returns {Promise<Record<"chainIdBase" | "chains" | "slotMs" | "openSlot" | "finalSlot", number> & { follows?: number[] }>}
 */
export const getStatus = (client, signal) => read(client, "flotilla_getStatus", [], signal);

/** @param {TransactionStatus} status */
const hasExecuted = ({ state }) => state === "executed" || state === "final";

/**
 * The receipt that stands. A proxy may have cached one that a reorg has since revoked. So unless the status shows that
 * there was never another, a receipt counts only if its block is the chain's.
 * @param {Client} client @param {Hash} hash @param {TransactionStatus} status @param {AbortSignal} [signal]
 * @returns {Promise<Receipt | undefined>}
 */
export async function findReceipt(client, hash, status, signal) {
  let receipt = await read(client, "eth_getTransactionReceipt", [hash], signal);
  if (receipt && (!hasExecuted(status) || status.revisions > 0)) {
    const block = await read(client, "eth_getHeaderByNumber", [status.slot ? toHex(status.slot) : receipt.blockNumber], signal);
    if (!block) throw new Error("the node lacks its receipt's block");
    if (block.hash !== receipt.blockHash) {
      /** @type {{ transactionHash: Hash }[]} */
      const receipts = hasExecuted(status) ? await read(client, "eth_getBlockReceipts", [block.hash], signal) : [];
      receipt = receipts.find(({ transactionHash }) => transactionHash === hash.toLowerCase());
    }
  }
  return receipt ? formatTransactionReceipt(receipt) : undefined;
}

/**
 * The receipt of a transaction that can execute no more, `absent` if it has none, or nothing if the replies cannot tell.
 * One URL may lead to a follower too, whose `null` only means that it is behind. A status says which kind of node gave it.
 * @template {string} const T
 * @param {Client} client @param {Hash} hash @param {T} absent @param {AbortSignal} signal @returns {Promise<Receipt | T | undefined>}
 */
export async function fateOnceClosed(client, hash, absent, signal) {
  /** @type {TransactionStatus} */
  const status = await read(client, "flotilla_getTransactionStatus", [hash], signal);
  const isAbsent = (status.state === "unknown" || status.state === "dropped") && status.searchedThrough === undefined;
  return (await findReceipt(client, hash, status, signal)) ?? (isAbsent ? absent : undefined);
}
