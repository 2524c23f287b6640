// A hash from `eth_sendRawTransaction` stands for one committed payment. Gateways 0 and 1 are full, and gateway 2 only sends.
// @ts-check

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { JsonRpcProvider, Wallet } from "ethers";
import { http, keccak256 } from "viem";
import { generatePrivateKey, privateKeyToAddress } from "viem/accounts";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "2", "--gateways", "3", "--slot-ms", "400");
const { ask, connect, eventually, newUser, reached, rpc } = await import("./support.mjs");
const { paused, restart, skip, urlAt } = await import("./tools/operator.mjs");

const GATEWAYS = [0, 1, 2];
/** They end restarted nodes, which later tests need. @type {(() => void)[]} */
const ends = [];
after(() => ends.forEach((end) => end()));
const stranger = () => privateKeyToAddress(generatePrivateKey());
/** @param {number} gateway @param {import("viem").Hex} raw */
const send = (gateway, raw) => ask(urlAt(gateway, 1), "eth_sendRawTransaction", raw);
/** The first answer that is no refusal for load. @param {number} gateway @param {import("viem").Hex} raw */
const answer = (gateway, raw) => eventually(() => send(gateway, raw).then(({ result, error }) => error?.code !== -32005 && (result ?? error?.message)));
/** The first reply that is no error. @param {number} gateway @param {string} method @param {unknown[]} params */
const read = async (gateway, method, ...params) =>
  (await eventually(() => ask(urlAt(gateway, 1), method, ...params).then((reply) => (reply.error ? undefined : reply), () => undefined))).result;

test("once a hash is given, every gateway has its receipt and the next nonce", { skip }, async () => {
  const { address, sign } = await newUser(1);
  for (let nonce = 0; nonce < 60; nonce += 4) {
    const raws = await Promise.all([0, 1, 2, 3].map((nth) => sign(nonce + nth)));
    await Promise.all(raws.map(async (raw, nth) => {
      await sleep(20 * (3 - nth));
      assert.equal(await answer(nonce % 3, raw), keccak256(raw));
      await Promise.all(GATEWAYS.map(async (gateway) => {
        assert.ok(Number(await read(gateway, "eth_getTransactionCount", address, "pending")) > nonce + nth);
        assert.ok(await read(gateway, "eth_getTransactionReceipt", keccak256(raw)));
      }));
    }));
  }
});

test("default ethers reports one success for each payment, though it signs equal ones with a cached nonce", { skip }, async (t) => {
  const [{ key }, to] = [await newUser(1), stranger()];
  const providers = GATEWAYS.map((gateway) => new JsonRpcProvider(urlAt(gateway, 1)));
  t.after(() => providers.forEach((provider) => provider.destroy()));
  let successes = 0;
  /** @param {number} gateway */
  const pay = (gateway) =>
    new Wallet(key, providers[gateway]).sendTransaction({ to, value: 1n }).then(
      (sent) => sent.wait().then((receipt) => void (successes += receipt?.status ?? 0)),
      (error) => assert.match(error.message, /already known|nonce|replacement|overloaded/),
    );
  for (let round = 0; round < 45; round++) await pay(round % 3);
  for (let round = 0; round < 15; round++) await Promise.all([pay(round % 3), pay(round % 3), sleep(100)]);
  for (let round = 0; round < 15; round++) await Promise.all([...GATEWAYS.map(pay), sleep(100)]);
  assert.ok(successes > 1);
  assert.equal(successes, Number(await rpc(1, "eth_getBalance", to, "latest")));
});

test("a gateway that has yet to hear of a commit gives no second hash for it", { skip }, async () => {
  const { sign } = await newUser(1);
  for (let nonce = 0; nonce < 20; nonce++) {
    const [gateway, raw] = [1 + (nonce % 2), await sign(nonce)];
    const [copy] = await paused(`gateway-${gateway}`, async () => {
      assert.equal(await answer(0, raw), keccak256(raw));
      return [send(gateway, raw), await sleep(20)];
    });
    assert.equal((await copy)?.result, undefined);
  }
});

test("nor does one that no longer holds its slot", { skip }, async () => {
  const raw = await (await newUser(1)).sign(0);
  const { blockNumber } = await eventually(async () => (await ask(urlAt(0, 1), "eth_sendRawTransactionSync", raw, null, { resend: true })).result);
  await reached("finalized", BigInt(blockNumber) + 18n);
  for (const gateway of [1, 2]) assert.equal(await answer(gateway, raw), "already known");
});

/** Sends the same bytes to every gateway at once. @param {import("viem").Hex} raw */
async function assertOneHash(raw, spreadMs = 0) {
  const answers = await Promise.all(GATEWAYS.map((gateway) => sleep(Math.random() * spreadMs).then(() => answer(gateway, raw))));
  assert.deepEqual(answers.toSorted(), [keccak256(raw), "already known", "already known"]);
}

/** Has copies wait behind a gap on every gateway while `meanwhile` runs. */
async function assertOneHashAfter(meanwhile = async () => {}) {
  const { address, sign } = await newUser(1);
  const raw = await sign(1);
  const fill = async () => {
    for (const gateway of [0, 1]) await eventually(() => read(gateway, "eth_getRawTransactionByHash", keccak256(raw)));
    await meanwhile();
    const first = await sign(0);
    assert.equal(await answer(0, first), keccak256(first));
  };
  await Promise.all([assertOneHash(raw), fill()]);
  assert.equal(await read(0, "eth_getTransactionCount", address, "pending"), "0x2");
}

test("copies that wait on several gateways at once get one hash between them", { skip }, () => assertOneHashAfter());

test("so do copies that race each other and the commit", { skip }, async () => {
  const { sign } = await newUser(1);
  for (let nonce = 0; nonce < 120; nonce++) await assertOneHash(await sign(nonce), nonce % 20);
});

test("a send that was refused through one gateway gets its hash through another", { skip }, async () => {
  const { sign } = await newUser(1);
  const raw = await sign(1);
  assert.equal((await send(0, raw)).error?.code, 6);
  await answer(0, await sign(0));
  assert.equal(await answer(1, raw), keccak256(raw));
});

const restartBuilders = async () => void ends.push(...(await Promise.all(["builder-0", "builder-1"].map((name) => restart(name)))));

test("copies that wait through a takeover get one hash between them", { skip }, () => assertOneHashAfter(restartBuilders));

test("lone sends that share frames each get their hash, also through a takeover", { skip }, async () => {
  const users = [];
  for (let nth = 0; nth < 6; nth++) users.push(await newUser(1));
  let isOn = true;
  const payers = users.map(async ({ sign }, turn) => {
    for (let nonce = 0; isOn; nonce += 4) {
      const raws = await Promise.all([0, 1, 2, 3].map((nth) => sign(nonce + nth)));
      assert.deepEqual(await Promise.all(raws.map((raw) => answer(turn++ % 3, raw))), raws.map((raw) => keccak256(raw)));
    }
  });
  await Promise.all([...payers, sleep(300).then(restartBuilders).finally(() => (isOn = false))]);
});

test("while gateways and builders are killed, stock viem's every hash has a receipt on every gateway, and its payee is paid", { skip }, async (t) => {
  /** @type {{ to: string, hash: string }[]} */
  const payments = [];
  let isOn = true;
  const users = [];
  for (let nth = 0; nth < 6; nth++) users.push(await newUser(1));
  const payers = users.map(async ({ account, address }, turn) => {
    while (isOn) {
      const client = connect(1, account, http(urlAt(turn++ % 3, 1)));
      const next = await client.getTransactionCount({ address, blockTag: "pending" }).catch(() => undefined);
      if (next === undefined) continue;
      // The later nonces go first, so that most sends are waiting when a node dies.
      await Promise.allSettled([2, 1, 0].map(async (ahead, nth) => {
        const to = stranger();
        await sleep(150 * nth);
        payments.push({ to, hash: await client.sendTransaction({ to, value: 1n, gas: 21_000n, nonce: next + ahead }) });
      }));
    }
  });
  const [gateways, builders] = [GATEWAYS.map((nth) => `gateway-${nth}`), ["builder-0", "builder-1"]];
  const victims = [...[...gateways, ...builders].map((name) => [name]), ...gateways.map((name) => [name, ...builders])];
  try {
    while (victims.length) {
      const [[names], before] = [victims.splice(Math.random() * victims.length, 1), payments.length];
      await eventually(() => payments.length > before + 6);
      await sleep(Math.random() * 1_000);
      t.diagnostic(`${names.join(", ")}: killed after ${payments.length} hashes`);
      for (const end of await Promise.all(names.map((name) => restart(name)))) t.after(end);
    }
  } finally {
    isOn = false;
    await Promise.all(payers);
  }
  for (const { to, hash } of payments) {
    for (const gateway of GATEWAYS) assert.equal((await read(gateway, "eth_getTransactionReceipt", hash))?.status, "0x1", `${hash} on ${gateway}`);
    assert.equal(await read(0, "eth_getBalance", to, "latest"), "0x1");
  }
});
