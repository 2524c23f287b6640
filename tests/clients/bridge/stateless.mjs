// They run in order, and the last ends the network.
// @ts-check

import assert from "node:assert/strict";
import { cpSync, existsSync, mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { keccak256, maxUint256, parseEther, toHex } from "viem";
import { call, declaring, system } from "../contracts.mjs";
import { FAUCET, GATEWAY, ask, chainId, connect, eventually, rpc } from "../support.mjs";
import { pidsOf } from "../tools/operator.mjs";
import { namesIn, removeFolder } from "../tools/s3.mjs";
import { ATTESTERS, COIN, DIR, Token, allDelivered, anvil, balance, bridge, config, contract, deposit, ethereum, faultyNode, flotilla, kill, listToken, newKey, ownerKey, portal, without } from "./network.mjs";
import { another, answers, during, get, sparePort } from "./spares.mjs";
import { checkpoint, claim, wait } from "./waits.mjs";

/** @import { TestContext } from "node:test" */
/** @import { Hex } from "viem" */

const ETHER = parseEther("1");

/** @param {string} path */
const gatewayAt = (path) => new URL(path, GATEWAY).href;

/** @returns {Promise<number>} */
const newestSlot = async (url = config.attesters[0]) => JSON.parse(await answers(`${url}/slot`, /^\d+$/));

const allServed = () => eventually(async () => (await checkpoint())[2] === (await portal.read("queueLength")));

/** @param {{ s3: (prefix: string) => string, dump: string, key: Hex, planted: Hex }} network `key` has imported coin, and 9 of a token that nothing backs */
export function testStateless({ s3, dump, key, planted }) {
  /** @param {string} name */
  const checkImport = (name, file = dump) => flotilla("bridge", "check-import", file, "--chain", 2, "--dir", DIR, "--data-dir", join(DIR, name));
  const exports = ["--exports", s3("public")];

  test("deposits, withdrawals and exits cross, though the publisher and the attesters are killed", async () => {
    const [user, { address: to }, token] = [await newKey(), await newKey(), await listToken(0)];
    await deposit(COIN, ETHER, 2, user.address);
    await deposit(token, 500n, 2, user.address);
    await allDelivered();
    /** @param {unknown[]} more */
    const withdraw = (...more) => flotilla("bridge", "withdraw", "--chain", 2, "--token", token, "--amount", 100, "--to", to, ...user.flags, ...more);
    const hashes = [await withdraw(), await withdraw("--force")];
    await without(["publisher", ...ATTESTERS], async () => hashes.push(await withdraw()));
    for (const hash of hashes) await claim(hash, user.flags);
    assert.equal(await balance(0, token, to), 300n);
    await answers(`${config.attesters[0]}/metrics`, /^flotilla_bridge_slot_age_seconds \d\d?$/m);
  });

  test("an attester signs nothing until it has made the imported state again from its dump", async (t) => {
    const [url, edited] = [await another(t, "unchecked", ...exports), join(DIR, "edited.json")];
    await answers(`${url}/queue/0`, /check-import/);
    writeFileSync(edited, readFileSync(dump, "utf8").replace('"0x1"', '"0x2"'));
    await assert.rejects(checkImport("unchecked", edited), /does not give the state/);
    assert.match(await get(`${url}/queue/0`), /check-import/);
    await checkImport("unchecked");
    assert.match(await get(`${url}/queue/0`), /signature/);
  });

  test("an attester's own copy of the archive must have the imported chains", async (t) => {
    const copy = [...exports, "--archive", s3("archive")];
    const attest = ["bridge", "attest", ...(await newKey()).flags, "--data-dir", join(DIR, "copied"), "--port", sparePort()];
    // Voters give the network's own archive the import.
    await flotilla("archive", "init", s3("bare"));
    await assert.rejects(flotilla(...attest, ...exports, "--archive", s3("bare")), /could not escape with this copy.*imported\/2\/manifests/s);
    await flotilla("import", dump, "--chain", 2, "--block", 5000, "--to", s3("archive"));
    const url = await another(t, "copied", ...copy);
    await eventually(async () => (await newestSlot(url)) > 5001);
  });

  test("imported coin must be backed", async (t) => {
    const [dir, genesis] = [join(DIR, "../unbacked"), JSON.parse(readFileSync(join(DIR, "genesis.json"), "utf8"))];
    mkdirSync(dir);
    cpSync(join(DIR, "bridge.json"), join(dir, "bridge.json"));
    writeFileSync(join(dir, "config.toml"), readFileSync(join(DIR, "config.toml"), "utf8").replace(/^genesis = .*$/m, ""));
    writeFileSync(join(dir, "population.json"), "null");
    // The relayer's coin is all that the portal backs.
    const [{ file }, port, home] = [await newKey(), sparePort(), genesis.chainAlloc[1]];
    const kept = Object.entries(home).filter(([address, { balance }]) => address === bridge.address || BigInt(balance) === ETHER);
    writeFileSync(join(dir, "genesis.json"), JSON.stringify({ ...genesis, alloc: {}, chainAlloc: { 1: Object.fromEntries(kept) } }));
    const flags = ["--dir", dir, "--data-dir", dir];
    await flotilla("bridge", "check-import", dump, "--chain", 2, ...flags);
    const attest = ["bridge", "attest", ...flags, "--key", file, "--port", `${port}`, ...exports];
    // This is no test network, so its attesters need a copy of their own.
    for (const more of [[], ["--archive", s3("archive")]]) await assert.rejects(flotilla(...attest, ...more), /operator cannot delete/);
    during(t, ...attest, "--trust-operators-archive");
    await answers(`http://127.0.0.1:${port}/queue/0`, /add up to 1500000000000000200 wei, but the portal backs only/);

    genesis.imported[2].supply = "0x0";
    writeFileSync(join(dir, "genesis.json"), JSON.stringify(genesis));
    await assert.rejects(flotilla("bridge", "check-import", dump, "--chain", 2, ...flags), /but genesis says 0/);
  });

  test("it signs what a follower does, from genesis or from a checkpoint, and takes no false proof", async (t) => {
    await allServed();
    for (const name of ["followed", "late", "misled"]) await checkImport(name);
    const [{ account: rich }, { account: poor }] = [await newKey(), await newKey()];
    const liar = await faultyNode(t, async (method, params) => {
      if (method !== "flotilla_getProof" || params[0] !== rich.address.toLowerCase()) return undefined;
      return (await ask(gatewayAt("/chain/2"), method, poor.address, [], params[2])).result;
    }, gatewayAt);
    const followed = await another(t, "followed", "--follower-port", `${sparePort()}`);
    const [late, misled] = [await another(t, "late", ...exports, "--from-checkpoint"), await another(t, "misled", ...exports, "--gateway", liar)];
    const first = await newestSlot(late);
    await deposit(COIN, ETHER, 2, rich.address);
    await allServed();

    const inner = call(bridge, "withdraw", COIN, 1n, rich.address).data;
    const exit = { ...call(system, "callOn", chainId(1), bridge.address, inner), chainId: chainId(2), nonce: 0, value: 1n, gas: 2_000_000n, maxFeePerGas: 10n ** 8n, accessList: declaring(1) };
    const [unfunded, owed] = [await poor.signTransaction(exit), await rich.signTransaction(exit)];
    const censor = await faultyNode(t, (_, params) => assert.notEqual(params?.[0], owed), gatewayAt);
    await without(["relayer"], async () => {}, ["--gateway", censor]);
    for (const raw of [unfunded, owed]) await portal.write("exit", [raw]);
    const count = await portal.read("queueLength");
    await eventually(async () => (await checkpoint())[1] === count);
    assert.equal((await checkpoint())[2], count - 1n);

    await without(["relayer"], async () => {
      // One at which each has seen the exits.
      const owing = await eventually(async () => {
        const slot = Math.min(...(await Promise.all([config.attesters[0], late, misled].map((url) => newestSlot(url)))));
        const [own, lates, misleds] = await Promise.all([config.attesters[0], late, misled].map((url) => get(`${url}/checkpoint/${slot}`)));
        return /statement/.test(own) && /statement/.test(lates) && /proof does not lead/.test(misleds) && slot;
      });
      const ran = Number((await rpc(2, "eth_sendRawTransactionSync", owed)).blockNumber);
      assert.equal((await rpc(2, "eth_getTransactionReceipt", keccak256(owed))).status, "0x1");
      const statements = new Set();
      for (const slot of [first, first + 7, owing, ran - 1, ran, ran + 1]) {
        /** @param {string} url */
        const statement = async (url) => JSON.parse(await answers(`${url}/checkpoint/${slot}`, /statement/)).statement;
        const expected = await statement(followed);
        assert.deepEqual([await statement(config.attesters[0]), await statement(late)], [expected, expected]);
        // What it says of messages and withdrawals.
        statements.add(expected.slice(66, 258));
      }
      assert.ok(statements.size >= 3);
      await answers(`${misled}/checkpoint/${ran}`, /statement/);
    });
    await allServed();
  });

  // An attester signs nothing while the portal has a checkpoint that it has not reached, so none may be posted.
  test("it signs with no gateway, but nothing that its gateway has not seen, or disputes", (t) => without(["relayer"], async () => {
    await checkImport("disputed");
    const stuckAt = Number((await rpc(1, "flotilla_getSlot", "finalized")).slot);
    let mode = "stuck";
    const gateway = await faultyNode(t, async (method, params) => {
      assert.notEqual(mode, "down");
      if (method !== "flotilla_getSlot" || mode === "honest") return undefined;
      return mode === "stuck" ? rpc(1, method, toHex(stuckAt)) : { ...(await rpc(1, method, ...params)), hash: toHex(1, { size: 32 }) };
    }, gatewayAt);
    const start = (/** @type {TestContext} */ t) => another(t, "disputed", ...exports, "--gateway", gateway);
    await t.test("before a restart", async (t) => {
      const url = await start(t);
      await eventually(async () => (await newestSlot()) > stuckAt + 20);
      await answers(`${url}/checkpoint/${stuckAt}`, /signature/);
      assert.match(await get(`${url}/checkpoint/${stuckAt + 1}`), /has not reached/);
      mode = "down";
      await answers(`${url}/checkpoint/${stuckAt + 1}`, /signature/);
      mode = "forked";
      await answers(`${url}/checkpoint/${stuckAt}`, /other final records/);
    });
    mode = "down";
    const url = `${await start(t)}/checkpoint/${stuckAt}`;
    assert.match(await answers(url, /./), /other final records/);
    mode = "honest";
    await answers(url, /signature/);
  }));

  test("a token that the import planted is not signed for, and everyone leaves with the archive alone", async () => {
    const [user, last, trustee, token] = [await newKey(key), await newKey(), await ownerKey(), await listToken(0)];
    const pool = (await connect(2, FAUCET).sendTransactionSync({ data: `0x60fe5f536101005ff3`, value: 33n })).contractAddress ?? assert.fail();
    const [credit, proxy] = [await portal.read("queueLength"), await contract(connect(2, FAUCET), system.address, system.abi).read("proxyOf", [chainId(1), pool])];
    await deposit(COIN, 55n, 2, pool);
    await deposit(token, 44n, 2, pool);
    await deposit(token, 22n, 2, proxy);
    await deposit(token, 500n, 2, user.address);
    await deposit(COIN, 66n, 2, last.address);
    await allDelivered();
    const hash = await flotilla("bridge", "withdraw", "--chain", 2, "--token", token, "--amount", 200, ...user.flags);
    const [coin, [, , withdrawals]] = [await balance(2, COIN, user.address), await bridge.read("summary")];
    await eventually(async () => (await checkpoint())[3] === withdrawals);

    await anvil("anvil_setCode", planted, await anvil("eth_getCode", token, "latest"));
    const real = contract(ethereum, planted, Token.abi);
    await real.write("mint", [FAUCET.address, 10n]);
    await real.write("approve", [portal.address, maxUint256]);
    await portal.write("list", [planted, 10n, "USD", 6]);
    const index = await portal.read("queueLength");
    await deposit(planted, 10n, 1, FAUCET.address);
    await allDelivered();
    // The delivery may be in the open slot.
    await answers(`${config.attesters[0]}/checkpoint/${(await rpc(1, "flotilla_getStatus")).openSlot}`, /nothing backs/);
    // What follows the last checkpoint is void.
    const { transactionHash: void_ } = await connect(2, user.account).sendTransactionSync({ to: FAUCET.address, value: 5n });
    await flotilla("archive", "prune", s3("archive"), "--dir", DIR);
    await eventually(async () => JSON.parse(await flotilla("status", "--json", "--dir", DIR)).archived_slot + 5001 > (await checkpoint())[0]);

    const pids = pidsOf("");
    for (const pid of pids) process.kill(pid, "SIGKILL");
    await eventually(() => pids.every((pid) => !existsSync(`/proc/${pid}`)));
    // The portal and the attesters name blocks, and a restore counts slots.
    rmSync(join(DIR, "data"), { recursive: true });
    for (const url of config.attesters) await answers(`${url}/record`, /^\[/);
    const restored = Number(/restored to slot (\d+)/.exec(await flotilla("restore", "--dir", DIR))?.[1]);
    assert.equal(restored + 5001, JSON.parse(await get(`${config.attesters[0]}/record`))[0]);
    await kill(["publisher", "relayer", ...ATTESTERS]);
    await wait(8);
    /** @param {unknown[]} args */
    const leave = (...args) => flotilla("bridge", ...args, "--archive", s3("archive"));
    /** @param {Hex} asset @param {unknown[]} args */
    async function paidOnce(asset, ...args) {
      const before = await balance(0, asset, portal.address);
      await leave(...args);
      await assert.rejects(leave(...args), /AlreadyPaid/);
      return before - (await balance(0, asset, portal.address));
    }
    await assert.rejects(leave("escape", "--chain", 2, "--token", planted, ...user.flags), /BadProof/);
    await assert.rejects(leave("escape", "--chain", 1, ...user.flags), /no such balance/);
    await assert.rejects(leave("claim", void_, ...user.flags), /has no withdrawal by/);
    await assert.rejects(flotilla("bridge", "escape", "--chain", 2, "--archive", s3("public"), ...user.flags), /as an archive/);
    assert.equal(await paidOnce(planted, "refund", index, ...user.flags), 10n);
    assert.equal(await paidOnce(COIN, "refund", credit, ...user.flags), 55n);
    assert.equal(await paidOnce(token, "claim", hash, ...user.flags), 200n);
    assert.equal(await paidOnce(token, "escape", "--chain", 2, "--token", token, ...user.flags), 300n);
    assert.equal(await paidOnce(COIN, "escape", "--chain", 2, ...user.flags), coin);
    assert.equal(await paidOnce(COIN, "recover", pool, "--chain", 2, ...trustee.flags), 33n);
    assert.equal(await paidOnce(token, "recover", pool, "--chain", 2, "--token", token, ...trustee.flags), 44n);
    assert.equal(await paidOnce(token, "recover", pool, "--proxy-from", 1, "--chain", 2, "--token", token, ...trustee.flags), 22n);

    // With no snapshot, it starts from the imported chain in that archive.
    const network = (await namesIn(s3("archive"))).find((name) => name.length === 64);
    for (const folder of ["state", `archive/${network}/shards`]) await removeFolder(s3(folder));
    assert.equal(await paidOnce(COIN, "escape", "--chain", 2, ...last.flags), 66n);
  });
}
