// They run in order, and the last ends the network.
// @ts-check

import assert from "node:assert/strict";
import { cpSync, existsSync, mkdirSync, readFileSync, readdirSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { maxUint256, toHex } from "viem";
import { call, declaring } from "../contracts.mjs";
import { FAUCET, GATEWAY, chainId, eventually, rpc } from "../support.mjs";
import { pidsOf } from "../tools/operator.mjs";
import { ATTESTERS, COIN, DIR, Token, allDelivered, anvil, balance, bridge, config, contract, deposit, ethereum, faultyNode, flotilla, kill, listToken, newKey, portal, without } from "./network.mjs";
import { another, answers, get, sparePort } from "./spares.mjs";
import { checkpoint, wait } from "./waits.mjs";

/** @param {number} slot */
const padded = (slot) => `${slot}`.padStart(12, "0");

/** The folder of an archive's records. @param {string} archive */
const folderOf = (archive) => readdirSync(archive).find((name) => name.length === 64) ?? assert.fail();

const newestSigned = async () => Number(await answers(`${config.attesters[0]}/slot`, /^\d+$/));

/** Gives other attesters the time in which the network's own sign twenty slots. */
async function aWhile() {
  const start = await newestSigned();
  await eventually(async () => (await newestSigned()) > start + 20);
}

/** What an attester is given, with one line of the config replaced. @param {string} name @param {string} key @param {string} value */
function dirWith(name, key, value) {
  const dir = join(DIR, "..", name);
  for (const file of ["bridge.json", "genesis.json", "population.json"]) cpSync(join(DIR, file), join(dir, file));
  writeFileSync(join(dir, "config.toml"), readFileSync(join(DIR, "config.toml"), "utf8").replace(new RegExp(`^${key} = .*$`, "m"), `${key} = "${value}"`));
  return dir;
}

/** @param {{ token: import("viem").Hex, archive: string, exports: string }} network genesis has the token's wrapped form, with no storage */
export function testUnarchived({ token, archive, exports }) {
  test("a wrapped token that genesis lists with no storage stops no checkpoint", async () => {
    await anvil("anvil_setCode", token, await anvil("eth_getCode", await listToken(0), "latest"));
    const real = contract(ethereum, token, Token.abi);
    await real.write("mint", [FAUCET.address, 10n]);
    await real.write("approve", [portal.address, maxUint256]);
    await portal.write("list", [token, 10n, "USD", 6]);
    await deposit(token, 10n, 2, FAUCET.address);
    await eventually(async () => (await checkpoint())[2] === 1n);
    assert.equal(await balance(2, token, FAUCET.address), 10n);
  });

  test("prune deletes nothing on the word of a stale node, or of a directory that lacks the bridge's files", async (t) => {
    const dir = join(DIR, "../pruner");
    /** @param {string[]} names */
    const give = (...names) => names.forEach((name) => cpSync(join(DIR, name), join(dir, name)));
    const prune = () => flotilla("archive", "prune", `file://${archive}`, "--dry-run", "--dir", dir);
    give("config.toml", "keys/operator.pem");
    await assert.rejects(prune(), /genesis\.json/);
    give("genesis.json", "population.json");
    await assert.rejects(prune(), /bridge\.json/);
    const syncing = await faultyNode(t, (method) => (method === "eth_syncing" ? { highestBlock: "0xffffff" } : undefined));
    writeFileSync(join(dir, "bridge.json"), JSON.stringify({ ...config, ethereum: syncing }));
    await assert.rejects(prune(), /still syncing/);
    give("bridge.json");
    assert.match(await prune(), /would delete/);
  });

  /** A copy of the archive, which has no records until it is given some. @param {string} name */
  async function emptyCopy(name) {
    const [copy, folder] = [join(DIR, "..", name), folderOf(archive)];
    const place = (/** @type {number} */ slot, root = copy) => join(root, folder, `${padded(slot)}.record`);
    await eventually(() => existsSync(place(12, archive)));
    cpSync(join(archive, "id"), join(copy, "id"));
    /** @param {number[]} slots */
    function give(...slots) {
      for (const slot of slots) {
        cpSync(place(slot, archive), place(0));
        renameSync(place(0), place(slot));
      }
    }
    return { copy, place, give };
  }

  test("an attester tells a restore of all that it may yet sign, though no publisher has stored that", async (t) => {
    const [{ copy, place, give }, few] = [await emptyCopy("stopped"), join(DIR, "../exports")];
    await eventually(async () => (await newestSigned()) >= 3);
    for (const name of [1, 2, 3].map(padded)) cpSync(join(exports, "exports/slots", name), join(few, "exports/slots", name));
    give(1, 2, 3, 4, 5, 7);
    const dir = dirWith("stopped-dir", "archive", `file://${copy}?id=${readFileSync(join(copy, "id"), "utf8").trim()}`);
    const url = await another(t, "behind", "--exports", `file://${few}`, "--dir", dir);
    await answers(`${url}/slot`, /^3$/);
    assert.match(await get(`${url}/record`), /may yet sign them/);
    give(6);
    await answers(`${url}/record`, /^\[7,/);
    assert.equal(await get(`${url}/slot`), "3");
    await eventually(() => existsSync(place(50, archive)));
    give(50);
    assert.match(await get(`${url}/record`), /may yet sign them/);
  });

  test("an attester takes up an archive that has replaced a lost one, once config.toml has its id", async (t) => {
    const { copy, give } = await emptyCopy("renewed");
    const id = readFileSync(join(copy, "id"), "utf8").trim();
    const name = (/** @type {string} */ id) => dirWith("renewed-dir", "archive", `file://${copy}?id=${id}`);
    give(1, 2);
    const url = await another(t, "steady", "--exports", `file://${exports}`, "--dir", name(id));
    await answers(`${url}/slot`, /^2$/);
    const other = id.replace(/.$/, (digit) => (digit === "0" ? "1" : "0"));
    rmSync(copy, { recursive: true });
    mkdirSync(join(copy, folderOf(archive)), { recursive: true });
    writeFileSync(join(copy, "id"), readFileSync(join(archive, "id"), "utf8").replace(id, other));
    give(1, 2, 3, 4);
    name(other);
    await answers(`${url}/slot`, /^4$/);
  });

  test("an attester with a follower signs only what the archive has, until a freeze is near", async (t) => {
    const { copy, give } = await emptyCopy("followed");
    give(1, 2, 3, 5);
    // This node shows no checkpoint, and so a first message that is unserved.
    let days = 0;
    const node = await faultyNode(t, async (method, params) => {
      if (method === "eth_call") return params[0].data === call(portal, "lastCheckpoint").data ? toHex(0, { size: 32 }) : undefined;
      if (method !== "eth_getBlockByNumber") return undefined;
      const block = await anvil(method, ...params);
      return { ...block, timestamp: toHex(Number(block.timestamp) + days * 86_400) };
    });
    const dir = dirWith("followed-dir", "archive", `file://${copy}?id=${readFileSync(join(copy, "id"), "utf8").trim()}`);
    const url = await another(t, "follower", "--follower-port", `${sparePort()}`, "--dir", dir, "--ethereum", node);
    await answers(`${url}/checkpoint/12`, /in the archive/);
    assert.equal(await get(`${url}/slot`), "3");
    assert.match(await get(`${url}/record`), /^\[3,/);
    give(4);
    assert.match(await get(`${url}/checkpoint/5`), /signature/);
    days = 5;
    await answers(`${url}/checkpoint/12`, /signature/);
  });

  test("an attester with a follower passes a gap in the archive once every shard has a snapshot after it", async (t) => {
    const { copy, place, give } = await emptyCopy("replaced");
    /** It reads only their names. @param {number} chain @param {number} slot @param {number} indexed */
    async function snapshot(chain, slot, indexed) {
      const [{ hash }, folder] = [await rpc(1, "flotilla_getSlot", toHex(slot)), join(place(0), `../shards/snapshots/${chain}-0-0`)];
      mkdirSync(folder, { recursive: true });
      writeFileSync(join(folder, `${padded(slot)}-${padded(indexed)}-${hash.slice(2)}-0`), "");
    }
    await eventually(() => existsSync(place(112, archive)));
    give(1, 2, 3, 107, 108, 109, 110);
    await Promise.all([snapshot(1, 109, 107), snapshot(2, 108, 3)]);
    const node = await faultyNode(t, (method, params) => (method === "eth_call" && params[0].data === call(portal, "lastCheckpoint").data ? toHex(0, { size: 32 }) : undefined));
    const dir = dirWith("replaced-dir", "archive", `file://${copy}?id=${readFileSync(join(copy, "id"), "utf8").trim()}`);
    const url = await another(t, "bereft", "--follower-port", `${sparePort()}`, "--dir", dir, "--ethereum", node);
    await answers(`${url}/checkpoint/112`, /in the archive/);
    assert.equal(await get(`${url}/slot`), "3");
    await snapshot(2, 108, 106);
    assert.equal(await get(`${url}/slot`), "3");
    give(106);
    assert.equal(await get(`${url}/slot`), "110");
    assert.match(await get(`${url}/checkpoint/108`), /in the archive/);
    assert.match(await get(`${url}/checkpoint/109`), /signature/);
  });

  // An attester signs nothing while the portal has a checkpoint that it has not reached, and these two lag. So none may be posted.
  test("while its gateway is silent, an attester signs only what the config's publisher has", (t) => without(["relayer"], async () => {
    let isSilent = true;
    const gateway = await faultyNode(t, () => assert.ok(!isSilent), (path) => new URL(path, GATEWAY).href);
    const flags = ["--exports", `file://${exports}`, "--gateway", gateway];
    const wary = await another(t, "wary", ...flags, "--dir", dirWith("other-publisher", "publisher", FAUCET.address));
    await answers(`${await another(t, "believing", ...flags)}/checkpoint/5`, /signature/);
    await aWhile();
    assert.equal(await answers(`${wary}/slot`, /./), "0");
    isSilent = false;
    await answers(`${wary}/checkpoint/5`, /signature/);
  }));

  test("an attester signs only what its archive has whole, and stops if the state can no longer be made from that", async (t) => {
    const { copy, place, give } = await emptyCopy("copy");
    give(1, 2, 3, 4);
    writeFileSync(place(4), readFileSync(place(4)).subarray(0, -1));
    // Four slots of 250 ms.
    const url = await another(t, "custodian", "--exports", `file://${exports}`, "--archive", `file://${copy}`, "--check-days", "0.000011");
    await answers(`${url}/slot`, /^3$/);
    await aWhile();
    assert.equal(await get(`${url}/slot`), "3");
    rmSync(place(2));
    give(4, 5, 6, 7, 8, 9, 10, 11, 12);
    await answers(`${url}/slot`, /^8$/);
    await aWhile();
    assert.equal(await get(`${url}/slot`), "8");
    give(2);
    await answers(`${url}/slot`, /^12$/);
  });

  test("an attester that is far behind its gateway, or has none, still judges an exit whose key no slot has touched", async (t) => {
    // It proves only its newest final slots, and no attester has those yet: their copy of the archive lags.
    let [isGone, provedAt] = [false, 0];
    const { copy, place, give } = await emptyCopy("lagging");
    let copied = 0;
    const gateway = await faultyNode(t, (method, params) => {
      if (method !== "flotilla_getProof") return;
      assert.ok(!isGone && Number(params[2]) > copied);
      provedAt = Number(params[2]);
    }, (path) => new URL(path, GATEWAY).href);
    /** @param {number} slot */
    async function copyThrough(slot) {
      await eventually(() => existsSync(place(slot, archive)));
      while (copied < slot) give(++copied);
    }
    await copyThrough(await newestSigned());
    const url = await another(t, "lagged", "--exports", `file://${exports}`, "--archive", `file://${copy}`, "--gateway", gateway);
    /** @param {() => Promise<unknown>} untilSeen */
    async function postExit(untilSeen) {
      await answers(`${url}/slot`, new RegExp(`^${copied}$`));
      const { account, address } = await newKey();
      const terms = { chainId: chainId(1), nonce: 0, value: 1n, gas: 2_000_000n, maxFeePerGas: 10n ** 8n, accessList: declaring(1) };
      await portal.write("exit", [await account.signTransaction({ ...call(bridge, "withdraw", COIN, 1n, address), ...terms })]);
      await allDelivered();
      await untilSeen();
    }
    // With no relayer, no checkpoint passes the slot at which its copy ends.
    const signsTheSame = () => without(["relayer"], async () => {
      const slot = (await rpc(1, "flotilla_getStatus")).openSlot;
      await copyThrough(slot);
      const [own, others] = await Promise.all([url, config.attesters[0]].map((url) => answers(`${url}/checkpoint/${slot}`, /statement/)));
      assert.equal(JSON.parse(own).statement, JSON.parse(others).statement);
    });
    await postExit(() => eventually(() => provedAt));
    isGone = true;
    // Without its first record, the copy can give no proof either.
    const first = readFileSync(place(1));
    rmSync(place(1));
    await signsTheSame();
    writeFileSync(place(1), first);
    await postExit(aWhile);
    await signsTheSame();
  });

  test("losing every disk while the archive is behind leaves a network that can be restored, and users who can leave", async () => {
    const [user, token] = [await newKey(), await listToken(0)];
    const before = await newestSigned();
    await deposit(COIN, 10n ** 18n, 2, user.address);
    await deposit(token, 500n, 2, user.address);
    await allDelivered();
    const hash = await flotilla("bridge", "withdraw", "--chain", 2, "--token", token, "--amount", 200, ...user.flags);
    const [, , withdrawals] = await bridge.read("summary");
    await eventually(async () => (await checkpoint())[3] === withdrawals);
    renameSync(archive, `${archive}-away`);
    const { finalSlot } = await rpc(1, "flotilla_getStatus");
    await eventually(() => existsSync(join(exports, "exports/slots", padded(Number(finalSlot) + 20))));

    const pids = pidsOf("");
    for (const pid of pids) process.kill(pid, "SIGKILL");
    await eventually(() => pids.every((pid) => !existsSync(`/proc/${pid}`)));
    renameSync(`${archive}-away`, archive);
    rmSync(join(DIR, "data"), { recursive: true });
    for (const url of config.attesters) await answers(`${url}/record`, /^\[/);
    assert.match(await flotilla("restore", "--dir", DIR), /restored to slot/);

    // The exports make up for records that the archive has lost.
    await kill(["publisher", "relayer", ...ATTESTERS]);
    const folder = join(archive, folderOf(archive));
    for (const name of readdirSync(folder)) if (parseInt(name) > before || name === "shards") rmSync(join(folder, name), { recursive: true });
    await flotilla("bridge", "ping", ...user.flags);
    await wait(8);
    const [escape, claim] = [["escape", "--chain", 2, "--token", token], ["claim", hash]].map((args) => ["bridge", ...args, "--archive", `file://${archive}`, ...user.flags]);
    await assert.rejects(flotilla(...escape), /the archive has no/);
    for (const command of [escape, claim]) await flotilla(...command, "--exports", `file://${exports}`);
    assert.equal(await balance(0, token, user.address), 500n);
  });
}
