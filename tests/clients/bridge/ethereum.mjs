// Every program and command reads Ethereum through the provider. They run in order, and the last ends the network.
// @ts-check

import assert from "node:assert/strict";
import { copyFileSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { parseEther, toHex } from "viem";
import { call } from "../contracts.mjs";
import { FAUCET, GATEWAY, compile, connect, eventually, rpc } from "../support.mjs";
import { survivesFaults } from "./faults.mjs";
import { forge, nextRecord } from "./forge.mjs";
import { ATTESTERS, COIN, DIR, accountOf, allDelivered, anvil, attested, balance, bridge, config, deposit, ethereum, flotilla, messages, mined, newKey, ownerKey, portal, without } from "./network.mjs";
import { PROVIDER, linkTo, provider } from "./provider.mjs";
import { answers } from "./spares.mjs";
import { checkpoint, pass, refusesPayments, takesPayments } from "./waits.mjs";

const HOUR = 3600;

const links = await Promise.all([PROVIDER, GATEWAY, ...config.attesters].map(linkTo));
const [node, gateway, ...attesters] = links.map(({ url }) => url);
await without([...ATTESTERS, "relayer"], async () => writeFileSync(join(DIR, "bridge.json"), JSON.stringify({ ...config, ethereum: node, gateway, attesters })));

afterEach(() => void Object.assign(provider, { failing: 0, lags: () => false, outprices: () => false, stalledAt: Infinity }));

const newestBlock = async () => Number(await anvil("eth_blockNumber"));

/** Waits for a new checkpoint that has served so many messages. */
async function checkpointed(count = 0n) {
  const before = await portal.read("lastCheckpoint");
  await eventually(async () => {
    const number = await portal.read("lastCheckpoint");
    return number > before && (await portal.read("checkpoints", [number]))[2] >= count;
  });
}

let pruned = 0n;
/** Prunes each message's log as soon as three attesters have it, and says whether all are gone. */
async function prune() {
  for (const length = await portal.read("queueLength"); pruned < length; pruned++) {
    const [hash, , block] = await portal.read("queue", [pruned]);
    const copies = await Promise.all(config.attesters.map((url) => fetch(`${url}/message/${hash}`).then((reply) => reply.json()).catch(() => null)));
    if (copies.filter(Boolean).length < 3 || block > (await newestBlock()) - 4) return false;
    provider.prunedBelow = Number(block);
  }
  return true;
}

/** An attester's metric, which an alert must use. @param {string} name */
async function metric(name) {
  assert.ok(readFileSync(join(import.meta.dirname, "../../../deploy/alerts.yml"), "utf8").includes(`flotilla_bridge_${name}`));
  const metrics = await (await fetch(`${config.attesters[4]}/metrics`)).text();
  return Number(new RegExp(`^flotilla_bridge_${name} (\\d+)$`, "m").exec(metrics)?.[1] ?? assert.fail(`there is no ${name}`));
}

test("the portal's assets add up though its node fails, lags, prunes, throttles and raises fees, and links are cut", async () => {
  let [isOver, sends] = [false, 0];
  Object.assign(provider, { failing: 0.15, lags: () => Math.random() < 0.2, outprices: () => sends++ % 3 === 0 });
  async function disturb() {
    for (let turn = 0; !isOver; turn++) {
      const victims = [turn, turn + 3].map((place) => links[place % links.length]);
      for (const link of victims) link.cut();
      await sleep(1500);
      for (const link of victims) link.mend();
      // A reorg may shorten the queue meanwhile.
      await Promise.all([sleep(1000), prune().catch(() => {})]);
    }
  }
  await Promise.all([survivesFaults().finally(() => (isOver = true)), disturb()]);
  assert.ok(provider.replaced > 0 && provider.prunedBelow > 0);
});

test("a relayer replaces a checkpoint that fees have left behind, even one from before its restart", async () => {
  for (const meanwhile of [async () => {}, () => without(["relayer"], async () => {})]) {
    provider.outprices = () => true;
    // The relayer may replace it before it is killed.
    await eventually(async () => provider.pool.size > 0 && (await meanwhile(), provider.pool.size > 0));
    provider.outprices = () => false;
    await checkpointed();
    assert.equal(provider.pool.size, 0);
  }
});

test("exits are served though their logs lie far apart, or are pruned and two attesters have lost them", async () => {
  const { address, flags } = await newKey();
  await deposit(COIN, parseEther("1"), 2, address);
  await allDelivered();
  for (const isPruned of [false, true]) {
    const [, , before] = await bridge.read("summary");
    let forcing;
    await without(["relayer"], async () => {
      const count = await portal.read("queueLength");
      forcing = flotilla("bridge", "withdraw", "--force", "--chain", 2, "--amount", 5, ...flags);
      await eventually(async () => (await portal.read("queueLength")) > count);
      await anvil("anvil_mine", 10);
      await deposit(COIN, 1n, 2, address);
      if (!isPruned) return;
      await eventually(prune);
      provider.prunedBelow = await newestBlock();
      await without(ATTESTERS, async () => ATTESTERS.slice(0, 2).forEach((name) => rmSync(join(DIR, "bridge", name, "messages"), { recursive: true })));
    });
    await checkpointed(await portal.read("queueLength"));
    await forcing;
    assert.equal((await bridge.read("summary"))[2], before + 1n);
  }
});

test("a claim is reported paid though the next node lacks its block", async () => {
  const { address, flags } = await newKey();
  await deposit(COIN, parseEther("1"), 1, address);
  await allDelivered();
  const hash = await flotilla("bridge", "withdraw", "--chain", 1, "--amount", 5, ...flags);
  let lagsUntil = 0;
  provider.lags = (method) => {
    if (method === "eth_getTransactionReceipt") lagsUntil = Date.now() + 500;
    return method !== "eth_getTransactionReceipt" && Date.now() < lagsUntil;
  };
  const printed = await eventually(() => flotilla("bridge", "claim", hash, ...flags).catch(({ stderr }) => assert.match(stderr, /is not final|no checkpoint|TooEarly/)));
  assert.match(`${printed}`, /is paid/);
});

test("a deposit that failed leaves no allowance in the way of the next", async () => {
  const { address, flags } = await newKey();
  const token = (await mined(await ethereum.deployContract({ ...compile("StrictToken"), args: [address] }))).contractAddress;
  /** @param {number} amount */
  const depositing = (amount) => flotilla("bridge", "deposit", "--chain", 2, "--token", token, "--amount", amount, ...flags);
  await assert.rejects(depositing(10), /NotListed/);
  await portal.write("list", [token, 1000n, "USD", 6]);
  for (const amount of [7, 20]) await depositing(amount);
  assert.equal(await balance(0, token, portal.address), 27n);
});

test("a deposit prints the number that it has after a reorg", async () => {
  const [{ address, flags }, rival] = [await newKey(), await newKey()];
  await without(["relayer"], async () => {
    // So that the reorg does not undo the keys' balances.
    await anvil("anvil_mine", 3);
    const index = await portal.read("queueLength");
    provider.stalledAt = await newestBlock();
    const printed = flotilla("bridge", "deposit", "--chain", 2, "--amount", 5, ...flags);
    await eventually(async () => (await portal.read("queueLength")) > index);
    await Promise.race([printed, sleep(1000)]);
    const first = await rival.account.signTransaction({ ...call(portal, "deposit", COIN, 1n, 2, rival.address), chainId: ethereum.chain.id, value: 1n, gas: 500_000n, maxFeePerGas: 10n ** 10n });
    await anvil("anvil_reorg", (await newestBlock()) - provider.stalledAt + 1, [[first, 0]]);
    provider.stalledAt = Infinity;
    const number = Number(await printed);
    assert.equal((await messages())[number].from, address);
  });
});

test("checkpoints go on through a stall of Ethereum's finality, which does not freeze the portal", async () => {
  await checkpointed(await portal.read("queueLength"));
  provider.stalledAt = await newestBlock();
  await anvil("anvil_mine", 130);
  // The first may have been signed before.
  await checkpointed();
  await checkpointed();

  await deposit(COIN, 1n, 2, FAUCET.address);
  const count = await portal.read("queueLength");
  await pass(94 * HOUR);
  await checkpointed();
  await checkpointed();
  assert.match(await (await fetch(`${config.attesters[0]}/queue/${count}`)).text(), /has not finalized/);
  await eventually(async () => (await metric("unserved_seconds")) >= 94 * HOUR);
  await deposit(COIN, 1n, 2, FAUCET.address);
  await pass(3 * HOUR);
  await checkpointed(count);
  assert.equal(await attested(`queue/${count + 1n}`), undefined);
});

test("while checkpoints are hours late, the network takes only deliveries and withdrawals", async () => {
  await checkpointed(await portal.read("queueLength"));
  await eventually(takesPayments);
  const { address, flags } = await newKey();
  await without(["relayer"], async () => {
    await deposit(COIN, parseEther("1"), 2, address);
    await pass(2 * HOUR);
    await eventually(async () => (await metric("checkpoint_age_seconds")) >= 2 * HOUR);
    assert.ok(await takesPayments());
    await pass(2 * HOUR);
    await eventually(refusesPayments);
    await portal.write("pause", []);
  });
  await allDelivered();
  await flotilla("bridge", "withdraw", "--chain", 2, "--amount", 5, ...flags);
  assert.ok(await refusesPayments());
  const status = () => flotilla("status", "--dir", DIR);
  await eventually(async () => /^curfew +builder-0: the bridge's checkpoints are late/m.test(await status()));
  const { metrics } = JSON.parse(readFileSync(join(DIR, "cluster.json"), "utf8")).nodes.find((/** @type {{ name: string }} */ { name }) => name === "builder-0");
  await answers(metrics.replace("/metrics", "/ready"), /^ready, but the bridge's checkpoints are late/);
  await portal.write("unpause", []);
  await eventually(takesPayments);
  await eventually(async () => !/curfew/.test(await status()));
});

test("a pause of the portal stops payments", async () => {
  await checkpointed();
  await eventually(takesPayments);
  await portal.write("pause", []);
  await eventually(refusesPayments);
  await portal.write("unpause", []);
  await eventually(takesPayments);
});

test("attesters sign no checkpoint while the portal is paused", async () => {
  await portal.write("pause", []);
  const slot = await (await fetch(`${config.attesters[0]}/slot`)).json();
  const reply = await (await fetch(`${config.attesters[0]}/checkpoint/${slot}`)).text();
  await portal.write("unpause", []);
  assert.match(reply, /is paused/);
});

test("an attester reports a false checkpoint that passed its delay, even once true ones follow it", async () => {
  await checkpointed(await portal.read("queueLength"));
  await eventually(async () => (await metric("differing_checkpoint")) === 0);
  assert.equal(await metric("checkpoint_delay_seconds"), 3);
  let number = 0;
  await without(["relayer"], async () => {
    await pass(10);
    const post = await forge({ ...(await nextRecord()), withdrawalRoot: toHex(1, { size: 32 }) });
    await without(ATTESTERS, () => post().then(() => pass(10)));
    number = Number(await portal.read("lastCheckpoint"));
  });
  await checkpointed();
  await checkpointed();
  await eventually(async () => (await metric("differing_checkpoint")) === number);
  assert.ok((await metric("unknown_checkpoint")) === 0 && (await metric("unwatched_seconds")) < HOUR);
});

test("after a rotation the new key counts on both sides, and the old on neither", async () => {
  const [owner, joining, trustee, leaving] = [await ownerKey(), await newKey(), await newKey(), accountOf("attester-3").address];
  /** @param {string[]} flags */
  const rotate = (...flags) => flotilla("bridge", "rotate", "--replace", `${leaving}=${joining.address}`, "--trustee", trustee.address, ...flags);
  await assert.rejects(rotate(...joining.flags), /is not one of the portal's attesters/);
  for (const flags of [[owner.address], [leaving], [joining.address, "--replace", `${leaving}=${joining.address}`]]) {
    await assert.rejects(flotilla("bridge", "rotate", "--trustee", ...flags, ...joining.flags), /gains from a freeze/);
  }
  const approve = async () => (await Promise.all([4, 0, 2].map((number) => rotate("--dir", DIR, "--key", join(DIR, `bridge/attester-${number}.key`))))).flatMap((it) => ["--approval", it]);
  const stale = await approve();
  await flotilla("bridge", "rotate", "--cancel", ...owner.flags);
  await assert.rejects(rotate(...stale, ...owner.flags), /needs three attesters' approvals/);
  const approvals = await approve();
  await assert.rejects(rotate(...approvals, ...joining.flags), /OwnableUnauthorizedAccount/);
  await anvil("eth_call", { from: owner.address, to: portal.address, data: await rotate(...approvals, "--print", ...joining.flags) });
  const due = await rotate(...approvals, ...owner.flags);
  assert.equal(await rotate(...approvals, ...owner.flags), due);
  await eventually(async () => (await metric("rotation_time_seconds")) === Number(due));
  await assert.rejects(flotilla("bridge", "rotate", "--finish", ...joining.flags), /TooEarly/);

  await pass(14 * 24 * HOUR);
  await eventually(() => bridge.read("isAttester", [joining.address]));
  for (const side of [portal, bridge]) assert.equal(await side.read("isAttester", [leaving]), false);
  assert.equal(await portal.read("trustee"), trustee.address);
  await without(["attester-3"], async () => copyFileSync(joining.file, join(DIR, "bridge/attester-3.key")));
  await without(ATTESTERS.slice(0, 2), async () => {
    await deposit(COIN, 1n, 2, FAUCET.address);
    await checkpointed(await portal.read("queueLength"));
  });
});

test("a relayer that stays dead voids no payment", async () => {
  const [payer, payee] = [await newKey(), await newKey()];
  await deposit(COIN, parseEther("1"), 3, payer.address);
  await checkpointed(await portal.read("queueLength"));
  await eventually(takesPayments);
  await without(["relayer"], async () => {
    const { blockNumber } = await connect(3, payer.account).sendTransactionSync({ to: payee.address, value: 9n });
    const number = await flotilla("bridge", "deposit", "--chain", 2, "--amount", 77, ...payer.flags);
    await eventually(prune);
    provider.prunedBelow = await newestBlock();
    await pass(5 * 24 * HOUR);
    await eventually(refusesPayments);
    // Attesters post these, and the network does not take them for a sign of health.
    await checkpointed();
    await checkpointed();
    await eventually(async () => (await checkpoint())[0] >= blockNumber);
    assert.ok(await refusesPayments());

    await pass(2 * 24 * HOUR);
    /** @param {unknown[]} args */
    async function paid(...args) {
      const before = await balance(0, COIN, portal.address);
      await flotilla("bridge", ...args);
      return before - (await balance(0, COIN, portal.address));
    }
    // The gateway proves it from eight shards, and the refund needs no log.
    assert.equal((await rpc(3, "flotilla_getProof", payee.address, [], "finalized")).proof.length, 8);
    assert.equal(await paid("escape", "--chain", 3, ...payee.flags), 9n);
    assert.equal(await paid("refund", number, ...payer.flags), 77n);
    await eventually(() => flotilla("bridge", "withdraw", "--chain", 3, "--amount", 1, ...payer.flags).then(() => false, ({ stderr }) => /paused/.test(stderr)));
  });
});
