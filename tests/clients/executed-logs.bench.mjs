// Times flotilla_executedLogs beside the receipts of the same transactions: FLOTILLA_GATEWAY=URL node executed-logs.bench.mjs [RATE] [SECONDS]
// @ts-check

import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { keccak256 } from "viem";
import WebSocket from "ws";
import { openSocket } from "./socket.mjs";
import { GATEWAY, calldata, eventually, newCounter, newUser, socketUrl } from "./support.mjs";

const [rate = 500, seconds = 10] = process.argv.slice(2).map(Number);
const [to, { sign }] = [await newCounter(1), await newUser(1)];
const signed = await Promise.all(Array.from({ length: rate * seconds }, (_, nonce) => sign(nonce, { to, data: calldata("add", 1n) })));

/** When each transaction's first log arrived. @type {Map<string, number>} */
const heard = new Map();
const maker = new WebSocket(`${GATEWAY.replace(/^http/, "ws")}/any`);
await once(maker, "open");
maker.send(JSON.stringify({ jsonrpc: "2.0", id: 1, method: "eth_subscribe", params: ["flotilla_executedLogs", { address: to }] }));
await once(maker, "message");
maker.on("message", (text) => {
  const { transactionHash } = JSON.parse(text.toString()).params.result;
  if (!heard.has(transactionHash)) heard.set(transactionHash, performance.now());
});

const [taker, start] = [await openSocket(socketUrl(1)), performance.now()];
const sends = [];
for (const [index, raw] of signed.entries()) {
  const due = start + (1000 * index) / rate;
  if (due > performance.now()) await sleep(due - performance.now());
  const sent = performance.now();
  sends.push(taker.ask("eth_sendRawTransactionSync", raw).then(({ error }) => ({ raw, sent, receipt: error ? Infinity : performance.now() - sent })));
}
const times = await Promise.all(sends);
await eventually(() => heard.size >= times.filter(({ receipt }) => receipt < Infinity).length);

/** @param {number[]} ms */
function summary(ms) {
  ms.sort((a, b) => a - b);
  return Object.fromEntries([50, 99, 100].map((p) => [`p${p}`, Number(ms[Math.ceil((ms.length * p) / 100) - 1].toFixed(1))]));
}
const logs = times.map(({ raw, sent }) => (heard.get(keccak256(raw)) ?? Infinity) - sent);
console.table({ receipt: summary(times.map(({ receipt }) => receipt)), log: summary(logs) });
maker.close();
taker.close();
