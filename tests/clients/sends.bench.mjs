// Times sends over HTTP, and stock viem's whole round trip: FLOTILLA_GATEWAY=URL node sends.bench.mjs [SENDS] [SENDERS]
// @ts-check

import assert from "node:assert/strict";
import { FAUCET, newUser, rpc } from "./support.mjs";

const [sends = 200, senders = 1] = process.argv.slice(2).map(Number);

/** @type {Record<string, (user: Awaited<ReturnType<typeof newUser>>, raw: string) => Promise<unknown>>} */
const ways = {
  eth_sendRawTransaction: (_, raw) => rpc(1, "eth_sendRawTransaction", raw),
  eth_sendRawTransactionSync: (_, raw) => rpc(1, "eth_sendRawTransactionSync", raw),
  "viem's sendTransactionSync": ({ client }) => client.sendTransactionSync({ to: FAUCET.address, value: 1n }),
  "viem's sendTransaction, then its wait": async ({ client }) =>
    client.waitForTransactionReceipt({ hash: await client.sendTransaction({ to: FAUCET.address, value: 1n }) }),
};

for (const [name, send] of Object.entries(ways)) {
  const users = [];
  while (users.length < senders) {
    const user = await newUser(1);
    users.push({ user, signed: await Promise.all(Array.from({ length: sends }, (_, nonce) => user.sign(nonce))) });
  }
  /** @type {number[]} */
  const ms = [];
  const start = performance.now();
  await Promise.all(users.map(async ({ user, signed }) => {
    for (const raw of signed) {
      const sent = performance.now();
      await send(user, raw);
      ms.push(performance.now() - sent);
    }
  }));
  const rate = (1000 * ms.length) / (performance.now() - start);
  for (const { user } of users) assert.equal(Number(await rpc(1, "eth_getTransactionCount", user.address, "pending")), sends);
  const [p50, p99] = [0.5, 0.99].map((share) => ms.sort((a, b) => a - b)[Math.ceil(ms.length * share) - 1].toFixed(1));
  console.log(`${name}: p50 ${p50} ms, p99 ${p99} ms, ${rate.toFixed(0)} a second`);
}
