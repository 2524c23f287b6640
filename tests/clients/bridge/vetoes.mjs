// The portal has the default delay, and a thief has the keys of the first three attesters.
// @ts-check

import assert from "node:assert/strict";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { concat, keccak256, parseEther, toHex } from "viem";
import { eventually, rpc } from "../support.mjs";
import { restart } from "../tools/operator.mjs";
import { forge } from "./forge.mjs";
import { ATTESTERS, DIR, accountOf, anvil, config, ethereum, faultyNode, flotilla, portal, without } from "./network.mjs";
import { pass, refusesPayments, takesPayments } from "./waits.mjs";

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

test("the relayer posts a true one instead", async () => {
  await pass(DELAY);
  await eventually(last);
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

test("two attesters that object drop a true checkpoint", async () => {
  const before = await last();
  await without(ATTESTERS.slice(3), async () => {}, ["--veto-all"]);
  await eventually(async () => (await last()) < before);
  await without(ATTESTERS.slice(3), async () => {});
});

test("a builder that cannot read Ethereum takes payments only on the lease that it has saved", async (t) => {
  // Hours have passed since the last checkpoint that pays, so the lease needs a new one that has waited out its delay.
  await pass(DELAY);
  await eventually(refusesPayments);
  await eventually(async () => !(await portal.read("isPayable", [await last()])));
  await pass(DELAY);
  await eventually(takesPayments);
  const [file, builders] = [`${DIR}/bridge.json`, ["builder-0", "builder-1"]];
  writeFileSync(file, JSON.stringify({ ...config, ethereum: await faultyNode(t, () => assert.fail()) }));
  /** @param {(name: string) => Promise<void>} whileDown */
  async function restartBuilders(whileDown) {
    for (const name of builders) t.after(await restart(name, () => whileDown(name)));
  }
  await restartBuilders(async () => {});
  await eventually(() => takesPayments().catch(() => false));
  await restartBuilders(async (name) => {
    rmSync(`${DIR}/data/${name}/curfew.json`);
    const saved = readFileSync(file);
    rmSync(file);
    await assert.rejects(flotilla("node", "--dir", DIR, "--name", name), /this network has a bridge/);
    writeFileSync(file, saved);
  });
  assert.ok(await eventually(() => refusesPayments().catch(() => false)));
});
