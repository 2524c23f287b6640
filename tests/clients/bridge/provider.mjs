// A hosted Ethereum node at its worst, and links that can be cut.
// @ts-check

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import net from "node:net";
import { pipeline } from "node:stream";
import { text } from "node:stream/consumers";
import { keccak256, parseGwei, parseTransaction, recoverTransactionAddress, toHex } from "viem";
import { ask } from "../support.mjs";
import { anvil, config } from "./network.mjs";

/** @import { Reply } from "../support.mjs" */

const [TIP, CALM_FEE] = [parseGwei("1"), parseGwei("10")];

export const provider = {
  /** The share of requests that fail, each in one of three ways. */
  failing: 0,
  /** Whether a request reaches a node that is two blocks behind. @type {(method: string) => boolean} */
  lags: () => false,
  /** Whether the base fee leaves a new transaction behind as it arrives. @type {() => boolean} */
  outprices: () => false,
  prunedBelow: 0,
  /** No later block is finalized. */
  stalledAt: Infinity,
  /** By sender and nonce, what offers too little. @type {Map<string, { hash: string, most: bigint, tip: bigint }>} */
  pool: new Map(),
  baseFee: CALM_FEE,
  replaced: 0,
};

/** @param {string} message @returns {Reply} */
const refusal = (message, code = -32000) => ({ error: { code, message } });

/** @param {`0x02${string}`} raw @returns {Promise<Reply>} */
async function take(raw) {
  const { nonce = 0, maxFeePerGas: most = 0n, maxPriorityFeePerGas: tip = 0n } = parseTransaction(raw);
  const [hash, place] = [keccak256(raw), `${await recoverTransactionAddress({ serializedTransaction: raw })} ${nonce}`.toLowerCase()];
  const rival = provider.pool.get(place);
  if (rival?.hash === hash) return refusal("already known");
  if (rival && (most * 10n < rival.most * 11n || tip * 10n < rival.tip * 11n)) return refusal("replacement transaction underpriced");
  if (!rival && provider.outprices()) provider.baseFee = most + 1n;
  if (most < provider.baseFee) {
    provider.pool.set(place, { hash, most, tip });
    return { result: hash };
  }
  if (provider.pool.delete(place)) [provider.baseFee, provider.replaced] = [CALM_FEE, provider.replaced + 1];
  return ask(config.ethereum, "eth_sendRawTransaction", raw);
}

/** @param {string} method @param {any[]} asked @returns {Promise<Reply>} */
async function answer(method, asked) {
  const [newest, lags] = [Number(await anvil("eth_blockNumber")), provider.lags(method)];
  const head = lags ? newest - 2 : newest;
  /** @type {Record<string, string>} */
  const tags = { finalized: toHex(Math.max(0, Math.min(head - 4, provider.stalledAt))), ...(lags && { latest: toHex(head), pending: toHex(head) }) };
  /** @type {any[]} */
  const params = asked.map((param) => tags[param] ?? param);
  const [first, second] = params;
  switch (method) {
    case "eth_gasPrice":
      return { result: toHex(provider.baseFee + TIP) };
    case "eth_maxPriorityFeePerGas":
      return { result: toHex(TIP) };
    case "eth_sendRawTransaction":
      return take(first);
    case "eth_getTransactionByHash":
      if (!lags && [...provider.pool.values()].some(({ hash }) => hash === first)) return { result: { hash: first } };
      break;
    case "eth_getLogs":
      if (first.toBlock - first.fromBlock >= 5) return refusal("ask for at most 5 blocks", -32600);
      return { result: (await anvil(method, first)).filter((/** @type {any} */ log) => log.blockNumber >= provider.prunedBelow && log.blockNumber <= head) };
    case "eth_getTransactionCount": {
      if (second !== "pending") break;
      const nonce = Number(await anvil(method, ...params));
      return { result: toHex(nonce + Number(provider.pool.has(`${first} ${nonce}`.toLowerCase()))) };
    }
    case "eth_call":
    case "eth_estimateGas": {
      const number = Number(second?.blockHash ? (await anvil("eth_getBlockByHash", second.blockHash, false))?.number : second);
      if (number > head) return refusal("header not found");
      if (number < head - 128) return refusal("missing trie node");
    }
  }
  const reply = await ask(config.ethereum, method, ...params);
  return reply.result?.blockNumber > head ? { result: null } : reply;
}

/** @param {net.Server} server */
async function listening(server) {
  server.on("connection", (socket) => socket.unref());
  await once(server.unref().listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${/** @type {net.AddressInfo} */ (server.address()).port}`;
}

export const PROVIDER = await listening(
  createServer(async (request, response) => {
    try {
      const { method, params } = JSON.parse(await text(request));
      const failure = Math.random() < provider.failing ? ["throttled", "down", "lost"][Math.floor(3 * Math.random())] : undefined;
      assert.notEqual(failure, "down");
      if (failure === "throttled") return void response.writeHead(429).end(JSON.stringify(refusal("too many requests", -32005)));
      const reply = await answer(method, params);
      if (failure === "lost") response.destroy();
      else response.end(JSON.stringify(reply));
    } catch {
      response.writeHead(503).end();
    }
  }),
);

/** Another way to this server, which `cut` ends until `mend`. @param {string} url */
export async function linkTo(url) {
  /** @type {Set<net.Socket>} */
  const sockets = new Set();
  let isCut = false;
  const server = net.createServer({ noDelay: true }, (socket) => {
    if (isCut) return void socket.destroy();
    sockets.add(socket);
    pipeline(socket, net.connect(Number(new URL(url).port), "127.0.0.1").setNoDelay().unref(), socket, () => sockets.delete(socket));
  });
  function cut() {
    isCut = true;
    for (const socket of sockets) socket.destroy();
  }
  return { url: await listening(server), cut, mend: () => void (isCut = false) };
}
