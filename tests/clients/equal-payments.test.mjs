// Stock clients with their default settings report as many payments as they make.
// @ts-check

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { appendFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { promisify } from "node:util";
import { JsonRpcProvider, Wallet } from "ethers";
import { createNonceManager, fallback, http } from "viem";
import { generatePrivateKey, privateKeyToAccount, privateKeyToAddress } from "viem/accounts";
import { jsonRpc } from "viem/nonce";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "1", "--gateways", "3", "--slot-ms", "500");
const { ask, connect, eventually, newUser, reached, rpc } = await import("./support.mjs");
const { follow } = await import("./tools/follower.mjs");
const { paused, restart, setFee, skip, urlAt } = await import("./tools/operator.mjs");

/** @typedef {Awaited<ReturnType<typeof newUser>>} User */
/** @typedef {(user: User, to: import("viem").Address) => Promise<number>} Payer It gives the successes that it saw. */

const AT_ONCE = 3;

/** Each ends a restarted gateway. @type {(() => void)[]} */
const stops = [];
after(() => stops.forEach((stop) => stop()));

/** @param {() => Promise<unknown>} pay */
const successes = async (pay) => (await Promise.allSettled(Array.from({ length: AT_ONCE }, pay))).filter(({ status }) => status === "fulfilled").length;

/** @param {() => any} transport @param {any} [type] @returns {Payer} */
const withViem = (transport, type) => ({ account }, to) => successes(() => connect(1, account, transport()).sendTransactionSync({ to, value: 1n, type }));

/** @type {Record<string, Payer>} */
const PAYERS = {
  viem: withViem(() => http(urlAt(0, 1))),
  "viem with a legacy type": withViem(() => http(urlAt(0, 1)), "legacy"),
  "viem with a fallback": withViem(() => fallback([2, 1].map((gateway) => http(urlAt(gateway, 1))))),
  // Each has its own manager, which is what one that a failed call has reset amounts to.
  "viem with a nonce manager": ({ key }, to) => successes(() => {
    const nonceManager = createNonceManager({ source: jsonRpc() });
    return connect(1, privateKeyToAccount(key, { nonceManager })).sendTransactionSync({ to, value: 1n });
  }),
  async ethers({ key }, to) {
    const provider = new JsonRpcProvider(urlAt(2, 1));
    return successes(async () => (await new Wallet(key, provider).sendTransaction({ to, value: 1n })).wait()).finally(() => provider.destroy());
  },
  async "web3.py"({ key }, to) {
    const [python, script] = [".venv/bin/python", "web3_payments.py"].map((path) => join(import.meta.dirname, path));
    return Number((await promisify(execFile)(python, [script, urlAt(1, 1), key, to, `${AT_ONCE}`])).stdout);
  },
};

for (const fee of [1_000_000, 1, 0, 3_000_000]) {
  test(`equal payments at once, at a base fee of ${fee}`, { skip }, async () => {
    await setFee(fee);
    await reached("latest", BigInt(await rpc(1, "eth_blockNumber")) + 1n);
    for (const [name, pay] of Object.entries(PAYERS)) {
      const to = privateKeyToAddress(generatePrivateKey());
      const [reported, made] = [await pay(await newUser(1), to), Number(await rpc(1, "eth_getBalance", to, "latest"))];
      assert.ok(made > 0 && reported === made, `${name} reported ${reported} payments, and made ${made}`);
    }
  });
}

test("a fill that names no fee outlasts a rise between its quote and its estimate", { skip }, async () => {
  const { address: from } = await newUser(1);
  const status = async () => (await ask(urlAt(2, 1), "flotilla_getStatus")).result;
  let fee = 4_000_000;
  const { result, error } = await eventually(async () => {
    // The sending gateway quotes the fee itself, and asks a full one for the estimate.
    const [filled] = await paused("gateway-0", () => paused("gateway-1", async () => {
      const asked = ask(urlAt(2, 1), "eth_fillTransaction", { from, to: from });
      await status();
      await setFee(++fee);
      const { openSlot } = await status();
      await eventually(async () => (await status()).openSlot > openSlot);
      return [asked];
    }));
    // After a long pause it gives the full ones up.
    return filled.then((reply) => (reply.error?.code === -32002 ? undefined : reply));
  });
  assert.equal(error?.message ?? Number(result.tx.maxFeePerGas), fee);
});

test("a follower quotes a fee that was cut, and a gateway that cannot reach the log quotes none", { skip }, async (t) => {
  await setFee(1_000);
  const { base } = await follow(t, "fees");
  await eventually(async () => Number((await ask(`${base}/chain/1`, "eth_gasPrice")).result) === 1_000);
  const quotes = () => [0, 2].flatMap((gateway) => [
    ask(urlAt(gateway, 1), "eth_gasPrice"),
    ask(urlAt(gateway, 1), "eth_fillTransaction", { gas: "0x1", nonce: "0x0" }),
  ]);
  assert.deepEqual((await paused("log", () => Promise.all(quotes()))).map(({ error }) => error?.code), Array(4).fill(-32002));
});

test("ethers broadcasts though its quota of reads is used up", { skip }, async (t) => {
  appendFileSync(`${process.env.FLOTILLA_DIR}/config.toml`, "\n[quotas]\nreads_per_second = 1\n");
  for (const gateway of [1, 2]) {
    stops.push(await restart(`gateway-${gateway}`));
    const [url, { sign }] = [urlAt(gateway, 1), await eventually(() => newUser(1).catch(() => undefined))];
    const first = await sign(0);
    await eventually(() => ask(url, "eth_sendRawTransactionSync", first, null, { resend: true }).then(({ result }) => result, () => {}));
    await ask(url, "flotilla_getGenesis");
    assert.equal((await ask(url, "eth_gasPrice")).error?.data.reason, "quota");
    const provider = new JsonRpcProvider(url);
    t.after(() => provider.destroy());
    const { hash } = await provider.broadcastTransaction(await sign(1));
    assert.equal((await rpc(1, "eth_getTransactionReceipt", hash)).status, "0x1");
  }
});

test("viem counts equal payments rightly though their caller sets the gas and the fees", { skip }, async () => {
  const { client, address: to } = await newUser(1);
  const prepare = () => client.prepareTransactionRequest({ to, gas: 21_000n, gasPrice: 10n ** 9n });
  const requests = await Promise.all(Array.from({ length: AT_ONCE }, prepare));
  const reported = await successes(() => client.sendTransactionSync(Object(requests.pop())));
  assert.deepEqual([reported, Number(await rpc(1, "eth_getTransactionCount", to, "latest"))], [1, 1]);
});
