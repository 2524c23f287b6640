// The portal has the default delay, and a thief has the keys of the first three attesters.
// @ts-check

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { concat, keccak256, parseEther, toHex } from "viem";
import { call, declaring } from "../contracts.mjs";
import { FAUCET, ask, chainId, connect, eventually, rpc } from "../support.mjs";
import { restart } from "../tools/operator.mjs";
import { forge } from "./forge.mjs";
import { ATTESTERS, BINARY, COIN, DIR, accountOf, allDelivered, anvil, attested, bridge, config, deposit, ethereum, faultyNode, flotilla, listToken, newKey, ownerKey, portal, without } from "./network.mjs";
import { another, answers, get } from "./spares.mjs";
import { checkpoint, pass, refusesPayments, takesPayments, wait } from "./waits.mjs";

const DELAY = 3600;
const FIRST_BLOCK = 20_000_000n;
const FALSE_ROOT = { withdrawalRoot: toHex(1, { size: 32 }) };

const last = () => portal.read("lastCheckpoint");

/** Posts a false checkpoint. Gives a function that waits until it is dropped. @param {object} change */
async function forged(change) {
  await pass(DELAY);
  const before = await last();
  await (await forge(change))();
  return async () => void (await eventually(async () => (await last()) === before));
}

test("attesters drop a true checkpoint of an old slot", () =>
  without(["relayer"], async () => {
    // This drops any that the relayer has posted.
    for (const name of ["pause", "unpause"]) await portal.write(name, []);
    await eventually(async () => (await (await fetch(`${config.attesters[4]}/slot`)).json()) > FIRST_BLOCK + 1n);
    assert.match(await (await fetch(`${config.attesters[4]}/checkpoint/${FIRST_BLOCK}`)).text(), /too old/);
    // Genesis and the slot after it have the timestamp 0.
    const { hash: recordHash, blocks } = await rpc(1, "flotilla_getSlot", toHex(FIRST_BLOCK));
    const stateRoots = keccak256(concat(blocks.map((/** @type {any} */ block) => block.stateRoot)));
    await (await forged({ slot: FIRST_BLOCK, recordHash, stateRoots, queueHash: await portal.read("id") }))();
    assert.ok(ATTESTERS.some((name) => readFileSync(`${DIR}/logs/${name}.log`, "utf8").includes("its slot is old")));
  }));

test("an attester that has verified no slot signs no checkpoint", async (t) => {
  mkdirSync(`${DIR}/no-exports`);
  const url = await another(t, "unfed", "--exports", `file://${DIR}/no-exports`);
  await answers(`${url}/queue/0`, /signature/);
  assert.match(await get(`${url}/checkpoint/${FIRST_BLOCK}`), /too old/);
});

test("the relayer posts a true one instead", async () => {
  await pass(DELAY);
  await eventually(last);
});

test("a relayer sends an exit between turns, as soon as its key has the coin", async () => {
  const [{ account, address }, before] = [await newKey(), await last()];
  const terms = { chainId: chainId(1), nonce: 0, value: 1n, gas: 2_000_000n, maxFeePerGas: 10n ** 8n, accessList: declaring(1) };
  const exit = await account.signTransaction({ ...call(bridge, "withdraw", COIN, 1n, address), ...terms });
  await portal.write("exit", [exit]);
  await allDelivered();
  await connect(1, FAUCET).sendTransactionSync({ to: address, value: parseEther("1") });
  await eventually(() => rpc(1, "eth_getTransactionReceipt", keccak256(exit)));
  assert.equal(await last(), before);
});

test("two honest attesters drop a false checkpoint by themselves", () =>
  without(["relayer", ...ATTESTERS.slice(0, 3)], async () => (await forged(FALSE_ROOT))()));

test("and one of a slot that they lack, after half of its delay", () =>
  without(["relayer"], async () => {
    const before = await last();
    const isDropped = await forged({ slot: 2n ** 63n });
    await pass(DELAY / 2 - 600);
    await sleep(4000);
    assert.equal(await last(), before + 1n);
    await pass(600);
    await isDropped();
  }));

test("a relayer carries the vetoes of attesters that have no ETH", async () => {
  for (const name of ATTESTERS) await anvil("anvil_setBalance", accountOf(name).address, "0x0");
  let isDropped = async () => {};
  await without(["relayer"], async () => {
    const veto = async () => (await fetch(`${config.attesters[4]}/veto`)).json();
    const [before, earlier] = [await last(), await veto()];
    isDropped = await forged(FALSE_ROOT);
    await eventually(async () => (await veto()) !== earlier);
    assert.equal(await last(), before + 1n);
  });
  await isDropped();
  for (const name of ATTESTERS) await anvil("anvil_setBalance", accountOf(name).address, toHex(parseEther("1")));
});

test("a true checkpoint follows, and nobody vetoes it", async () => {
  const [before, fromBlock] = [await last(), (await ethereum.getBlockNumber()) + 1n];
  await pass(DELAY);
  await eventually(async () => (await last()) > before);
  await pass(DELAY - 600);
  await sleep(4000);
  assert.deepEqual(await ethereum.getContractEvents({ address: portal.address, abi: portal.abi, eventName: "Vetoed", fromBlock }), []);
});

test("attesters that have lost their gateway sign and confirm a checkpoint with a token's deposit", async (t) => {
  await deposit(await listToken(0), 5n, 2, FAUCET.address);
  await allDelivered();
  const delivered = await bridge.read("delivered");
  const followers = config.attesters.map((url) => `http://127.0.0.1:${Number(new URL(url).port) + 10}/chain/1`);
  await without(["relayer"], async () => {
    for (const name of ["pause", "unpause"]) await portal.write(name, []);
    const slot = (await rpc(1, "flotilla_getStatus")).sealedSlot + 1;
    for (const url of config.attesters) await eventually(async () => (await (await fetch(`${url}/slot`)).json()) > slot);
    await without(ATTESTERS, async () => {}, ["--gateway", await faultyNode(t, () => assert.fail())]);
    for (const url of followers) await eventually(() => ask(url, "eth_blockNumber").then(({ error }) => error?.code === -32002, () => false));
    assert.match(await (await fetch(`${config.attesters[0]}/checkpoint/${slot}`)).text(), /signature/);
  });
  const fromBlock = (await ethereum.getBlockNumber()) + 1n;
  await pass(DELAY);
  await eventually(async () => (await checkpoint())[1] === delivered);
  await pass(DELAY - 600);
  await sleep(4000);
  const vetoes = await ethereum.getContractEvents({ address: portal.address, abi: portal.abi, eventName: "Vetoed", fromBlock });
  const slots = await Promise.all(followers.map(async (url) => BigInt((await ask(url, "flotilla_getSlot", "finalized")).result.slot)));
  const [posted, standing] = await checkpoint();
  await without(ATTESTERS, async () => {});
  // A slot may have become final as they lost their gateway, and the relayer posts one that a single attester lacks.
  const lacking = ATTESTERS.filter((_, number) => slots[number] < posted).map((name) => accountOf(name).address);
  assert.deepEqual([standing, vetoes.filter((/** @type {any} */ { args }) => !lacking.includes(args.attester))], [delivered, []]);
  assert.ok(lacking.length <= 1);
});

test("with two attesters stuck behind, the relayer posts a slot that they have, and after a drop nobody can post a later one", async (t) => {
  /** @param {number} number @returns {Promise<number>} */
  const slotOf = async (number) => Number(await answers(`${config.attesters[number]}/slot`, /^\d+$/));
  const before = await last();
  let common = 0;
  await without(["relayer"], async () => {
    const [posted] = await checkpoint();
    for (const number of [3, 4]) await eventually(async () => (await slotOf(number)) > posted);
    await without(ATTESTERS.slice(3), async () => {}, ["--gateway", await faultyNode(t, () => assert.fail())]);
    /** Its follower's newest, which the archive soon has too. @param {number} number */
    async function lastSlotOf(number) {
      await slotOf(number);
      const slot = Number((await ask(`http://127.0.0.1:${Number(new URL(config.attesters[number]).port) + 10}/chain/1`, "flotilla_getSlot", "finalized")).result.slot);
      return eventually(async () => (await slotOf(number)) === slot && slot);
    }
    common = Math.max(await lastSlotOf(3), await lastSlotOf(4));
    await eventually(() => attested(`checkpoint/${common + 1}`));
    await pass(DELAY);
  });
  await eventually(async () => (await last()) > before);
  assert.equal((await checkpoint())[0], BigInt(common));
  await without(["relayer"], async () => {
    for (const name of ["pause", "unpause"]) await portal.write(name, []);
    await answers(`${config.attesters[0]}/checkpoint/${common + 1}`, /two attesters lack/);
    assert.ok(await attested(`checkpoint/${common}`));
    await without(ATTESTERS.slice(3), async () => {});
    await pass(DELAY);
  });
  await eventually(async () => (await last()) > before);
});

test("two attesters that object drop a true checkpoint", async () => {
  const before = await last();
  await without(ATTESTERS.slice(3), async () => {}, ["--veto-all"]);
  await eventually(async () => (await last()) < before);
  await without(ATTESTERS.slice(3), async () => {});
});

test("a builder that cannot read Ethereum takes payments only on the lease that it has saved, or on three attesters' word", async (t) => {
  // The lease ends two delays and three hours after the last checkpoint that pays, and needs a new one that has waited out its delay.
  await without(["relayer"], async () => {
    // A checkpoint that the relayer had sent may still be mined.
    await eventually(async () => {
      const end = Number(await portal.read("postedAt", [await last()])) + 2 * DELAY + 3 * 3600;
      const left = end + 180 - Number((await ethereum.getBlock()).timestamp);
      if (left > 0) await pass(left);
      return refusesPayments();
    });
  });
  await eventually(async () => !(await portal.read("isPayable", [await last()])));
  await pass(DELAY);
  await eventually(takesPayments);
  const [file, builders] = [`${DIR}/bridge.json`, ["builder-0", "builder-1"]];
  // The standby reads the portal at its own times.
  await eventually(() => builders.every((name) => JSON.parse(readFileSync(`${DIR}/data/${name}/curfew.json`, "utf8")).until > Date.now() / 1000));
  t.after(() => writeFileSync(file, JSON.stringify(config)));
  const blind = { ...config, ethereum: await faultyNode(t, () => assert.fail()) };
  writeFileSync(file, JSON.stringify({ ...blind, attesters: config.attesters.slice(3) }));
  /** @param {(name: string) => Promise<void>} whileDown */
  async function restartBuilders(whileDown) {
    for (const name of builders) t.after(await restart(name, () => whileDown(name)));
  }
  await restartBuilders(async () => {});
  await eventually(() => takesPayments().catch(() => false));

  await t.test("a builder asks Ethereum's node seldom, and takes one that is syncing or old for silent", async (t) => {
    const saved = readFileSync(file);
    t.after(() => writeFileSync(file, saved));
    let [state, requests] = ["well", /** @type {string[]} */ ([])];
    // Either kind shows a frozen portal.
    const node = await faultyNode(t, async (method, params) => {
      requests.push(method);
      if (state === "well") return undefined;
      if (method === "eth_syncing") return state === "syncing" && { highestBlock: "0xffffff" };
      if (method === "eth_call") return toHex(1, { size: 32 });
      return state === "old" ? { ...(await anvil(method, ...params)), timestamp: toHex(Math.floor(Date.now() / 1000) - 4 * DELAY) } : undefined;
    });
    writeFileSync(file, JSON.stringify({ ...config, ethereum: node, attesters: [] }));
    for (state of ["syncing", "old", "well"]) {
      await restartBuilders(async () => {});
      requests = [];
      await eventually(() => requests.filter((method) => method === "eth_getBlockByNumber").length >= 4);
      await eventually(() => takesPayments().catch(() => false));
    }
    requests = [];
    await sleep(10_000);
    assert.ok(requests.length < 40, `${requests}`);
  });

  writeFileSync(file, JSON.stringify({ ...blind, attesters: config.attesters.slice(2) }));
  await without(["attester-4"], async () => {
    await restartBuilders(async (name) => {
      rmSync(`${DIR}/data/${name}/curfew.json`);
      const saved = readFileSync(file);
      rmSync(file);
      await assert.rejects(flotilla("node", "--dir", DIR, "--name", name), /this network has a bridge/);
      writeFileSync(file, saved);
    });
    assert.ok(await eventually(() => refusesPayments().catch(() => false)));
  }, ["--ethereum", config.ethereum]);
  await eventually(() => takesPayments().catch(() => false));
});

// It comes last, since the portal freezes on the way.
test("a command's old receipt neither cancels nor finishes a later rotation", (t) =>
  without(["relayer"], async () => {
    const owner = await ownerKey();
    /** @param {unknown[]} flags */
    const rotate = (...flags) => flotilla("bridge", "rotate", ...flags);
    async function announce() {
      const flags = ["--trustee", (await newKey()).address];
      const approvals = await Promise.all([0, 1, 2].map((number) => rotate(...flags, "--dir", DIR, "--key", `${DIR}/bridge/attester-${number}.key`)));
      await rotate(...flags, ...approvals.flatMap((it) => ["--approval", it]), ...owner.flags);
    }
    /** It is killed before it sees its receipt. @param {string} flag */
    async function unconfirmed(flag) {
      let isDown = false;
      const node = await faultyNode(t, (method) => {
        assert.ok(!isDown);
        isDown = method === "eth_sendRawTransaction";
      });
      const command = spawn(BINARY, ["bridge", "rotate", flag, "--ethereum", node, ...owner.flags], { stdio: "ignore" });
      const closed = once(command, "close");
      await eventually(async () => (await portal.read("rotatesAt")) === 0n).finally(() => command.kill("SIGKILL"));
      await closed;
    }

    await announce();
    await unconfirmed("--cancel");
    await announce();
    await rotate("--cancel", ...owner.flags);
    assert.equal(await portal.read("rotatesAt"), 0n);

    await announce();
    await wait(14);
    await unconfirmed("--finish");
    await announce();
    await assert.rejects(rotate("--finish", ...owner.flags), /TooEarly/);
    await wait(14);
    await unconfirmed("--finish");
    await rotate("--finish", ...owner.flags);
    await assert.rejects(rotate("--finish", ...owner.flags), /no rotation is under way/);
  }));
