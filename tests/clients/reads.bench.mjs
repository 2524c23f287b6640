// Reads a second from one gateway and from anvil, on the same small state, with every answer checked.
//
//   FLOTILLA_GATEWAY=http://127.0.0.1:8545 node tests/clients/reads.bench.mjs
// @ts-check

import assert from "node:assert/strict";
import { getContractAddress, keccak256, parseEther, slice, toHex } from "viem";
import { startAnvil } from "./foundry.mjs";
import { openSocket } from "./socket.mjs";
import { Counter, ask, calldata, chainId, httpUrl, newUser, reached } from "./support.mjs";

const [CHAIN, ACCOUNTS, SOCKETS, OUTSTANDING, SECONDS] = [1, 1_000, 4, 256, 3];

/** @typedef {{ params: unknown[], isRight: (result: any) => boolean }} Read */

const { sign, address: from, key } = await newUser(CHAIN);
const to = getContractAddress({ from, nonce: 0n });
/** @param {number} index */
const account = (index) => slice(keccak256(`${key}${index.toString(16).padStart(8, "0")}`), 12);
/** The contract, then for each index a payment of `index + 1` wei and a call that logs `index`. */
const signed = [await sign(0, { to: undefined, data: Counter.bytecode, gas: 1_000_000n })];
for (let index = 0; index < ACCOUNTS; index++) {
  signed.push(await sign(signed.length, { to: account(index), value: BigInt(index + 1) }));
  signed.push(await sign(signed.length, { to, data: calldata("add", BigInt(index === 13 ? 0 : index)) }));
}

/** Sends the same transactions to a node, and gives each method's reads. @param {string} url */
async function prepare(url) {
  /** @type {any[]} */
  const receipts = [];
  for (const raw of signed) receipts.push((await ask(url, "eth_sendRawTransactionSync", raw)).result);
  const [fromBlock, toBlock] = [receipts[0].blockNumber, receipts.at(-1).blockNumber];
  const count = Number((await ask(url, "eth_call", { to, data: calldata("count") }, "latest")).result);
  /** @param {number} index */
  const add = (index) => ({ from, to, data: calldata("add", BigInt(index + 14 > 1000 ? 14 : index + 14)) });
  /** @type {Record<string, (index: number) => Read>} */
  const reads = {
    eth_getBalance: (index) => ({ params: [account(index), "latest"], isRight: (wei) => Number(wei) === index + 1 }),
    eth_call: (index) => ({
      params: [add(index), "latest"],
      isRight: (sum) => Number(sum) === count + Number(`0x${add(index).data.slice(10)}`),
    }),
    eth_estimateGas: (index) => ({ params: [add(index), "latest"], isRight: (gas) => gas > 21_000 && gas < 50_000 }),
    eth_getTransactionReceipt: (index) => ({
      params: [receipts[2 * index + 2].transactionHash],
      isRight: ({ logs }) => logs[0].data === receipts[2 * index + 2].logs[0].data,
    }),
    eth_getLogs: (index) => ({
      params: [{ address: to, fromBlock, toBlock, topics: [null, null, toHex(Math.max(index, 14), { size: 32 })] }],
      isRight: (logs) => logs.length === 1,
    }),
  };
  return { url, toBlock, reads };
}

/** A closed loop. Low indexes are asked for most. @param {string} url @param {string} method @param {Read[]} reads */
async function measure(url, method, reads) {
  const sockets = await Promise.all(Array.from({ length: SOCKETS }, () => openSocket(url.replace(/^http/, "ws"))));
  /** @type {number[]} */
  const waits = [];
  const start = performance.now();
  await Promise.all(
    Array.from({ length: OUTSTANDING }, async (_, lane) => {
      for (let sent; (sent = performance.now()) - start < SECONDS * 1000; waits.push(performance.now() - sent)) {
        const { params, isRight } = reads[Math.floor(ACCOUNTS ** Math.random()) - 1];
        const reply = await sockets[lane % SOCKETS].ask(method, ...params);
        if (!reply.result || !isRight(reply.result)) assert.fail(`${url} ${method}: ${JSON.stringify(reply)}`);
      }
    }),
  );
  const rate = Math.round((1000 * waits.length) / (performance.now() - start));
  sockets.forEach((socket) => socket.close());
  return { rate, p99: Math.round(waits.sort((a, b) => a - b)[Math.floor(0.99 * waits.length)]) };
}

const anvil = await startAnvil("--chain-id", String(chainId(CHAIN)), "--base-fee", "1000000");
process.on("exit", anvil.stop);
await ask(anvil.url, "anvil_setBalance", from, toHex(parseEther("1")));
const nodes = await Promise.all([httpUrl(CHAIN), anvil.url].map(prepare));
await reached("latest", nodes[0].toBlock);

console.log("method | Flotilla /s | p99 ms | anvil /s | p99 ms");
for (const method of Object.keys(nodes[0].reads)) {
  const cells = [];
  for (const { url, reads } of nodes) {
    cells.push(...Object.values(await measure(url, method, Array.from({ length: ACCOUNTS }, (_, index) => reads[method](index)))));
  }
  console.log([method, ...cells].join(" | "));
}
process.exit();
