// They run in order, and the last ends the network.
// @ts-check

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdtempSync, readFileSync, writeFileSync } from "node:fs";
import { createConnection } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { keccak256, maxUint256, pad, parseEther, slice } from "viem";
import { call, declaring } from "../contracts.mjs";
import { FAUCET, chainId, connect, eventually, httpUrl, reached, rpc } from "../support.mjs";
import { reorg } from "../tools/operator.mjs";
import { BINARY, COIN, DIR, Token, allDelivered, anvil, attested, balance, bridge, config, contract, deposit, ethereum, faultyNode, flotilla, listToken, newKey, portal, without } from "./network.mjs";
import { checkpoint, wait } from "./waits.mjs";

/** @import { Hex, LocalAccount } from "viem" */

/** @param {LocalAccount} account @param {object} fields */
const sign = (account, fields) => account.signTransaction({ chainId: chainId(1), nonce: 0, gas: 2_000_000n, maxFeePerGas: 10n ** 8n, ...fields });

/**
 * Tries to give an exit a failed entry. Earlier in its slot, its signer's code gives all coin away if a balance is odd, and each
 * reorg adds 1 wei to that balance. So it cannot pay after one reorg, and can after two. Gives nothing if a seal came in between.
 * @param {number} reorgs
 */
async function failedExit(reorgs) {
  const [{ address: flag }, user, friend, ...rivals] = await Promise.all(Array.from({ length: 3 + reorgs }, async () => (await newKey()).account));
  for (const { address } of [user, friend, ...rivals]) await connect(1, FAUCET).sendTransactionSync({ to: address, value: parseEther("1") });
  const { contractAddress } = await connect(1, FAUCET).sendTransactionSync({ data: `0x60228060095f395ff35f5f5f5f73${flag.slice(2)}316001164702335af1` });
  const authorization = await user.signAuthorization({ address: contractAddress ?? assert.fail(), chainId: chainId(1), nonce: 0 });
  const drain = await sign(friend, { to: user.address, nonce: 1 });
  const exit = await sign(user, { ...call(bridge, "withdraw", COIN, 1n, user.address), nonce: 1, value: 1n, accessList: declaring(1) });
  const delegatedIn = await land(await sign(friend, { to: friend.address, authorizationList: [authorization] }));
  await eventually(async () => (await sealed()) >= delegatedIn);
  const slot = await land(drain);
  if ((await land(exit)) !== slot) return undefined;
  const status = () => rpc(1, "flotilla_getTransactionStatus", keccak256(exit));
  const receipt = () => rpc(1, "eth_getTransactionReceipt", keccak256(exit)).catch(() => undefined);
  let hasFailed = false;
  for (const rival of rivals) {
    await reorg(Math.min(3, (await sealed()) - slot + 1), await sign(rival, { to: flag, value: 1n }));
    const { gasUsed } = await eventually(receipt);
    hasFailed ||= gasUsed === "0x0";
  }
  await reached("finalized", BigInt(slot));
  return (await status()).revisions === reorgs && hasFailed ? exit : undefined;
}

/** @param {Hex} raw */
const land = async (raw) => Number((await rpc(1, "eth_sendRawTransactionSync", raw)).blockNumber);

/** @returns {Promise<number>} */
const sealed = async () => (await rpc(1, "flotilla_getStatus")).sealedSlot;

/** Posts an exit, and says whether the first checkpoint that has it serves it. @param {Hex} exit */
async function isServed(exit) {
  await portal.write("exit", [exit]);
  const length = await portal.read("queueLength");
  await eventually(async () => (await checkpoint())[1] === length);
  return (await checkpoint())[2] === length;
}

test("an exit that a reorg left without funds is not owed", async () => {
  assert.ok(await isServed(await eventually(() => failedExit(1))));
});

test("an exit runs if a second reorg gives back the funds that the first took", async () => {
  const exit = await eventually(() => failedExit(2));
  assert.equal((await rpc(1, "eth_getTransactionReceipt", keccak256(exit))).status, "0x1");
  assert.ok(await isServed(exit));
});

test("an exit whose key has lacked the coin since its delivery is not owed, though it has it again", async (t) => {
  const [{ account: user }, faucet] = [await newKey(), connect(1, FAUCET)];
  await faucet.sendTransactionSync({ to: user.address, value: parseEther("1") });
  const exit = await sign(user, { ...call(bridge, "withdraw", COIN, parseEther("0.9"), user.address), value: parseEther("0.9"), accessList: declaring(1) });
  const censor = await faultyNode(t, (_, params) => assert.notEqual(params?.[0], exit), (path) => new URL(path, httpUrl(1)).href);
  await without(["relayer"], async () => {}, ["--gateway", censor]);
  t.after(() => without(["relayer"], async () => {}));
  assert.ok(!(await isServed(exit)));
  // No checkpoint is of a slot that ends without the coin.
  await without(["relayer"], async () => {
    const keyed = [{ address: /** @type {const} */ ("0x000000000000000000000000000000000000f10a"), storageKeys: [pad("0x07")] }];
    const spentIn = await land(await sign(user, { to: FAUCET.address, value: parseEther("0.5"), accessList: keyed }));
    await eventually(async () => (await sealed()) >= spentIn);
    const { blockNumber } = await faucet.sendTransactionSync({ to: user.address, value: parseEther("0.5") });
    for (const url of config.attesters) await eventually(async () => (await (await fetch(`${url}/slot`)).json()) >= blockNumber);
    const { statement } = (await attested(`checkpoint/${blockNumber}`)) ?? assert.fail();
    assert.equal(BigInt(slice(statement, 64, 96)), await portal.read("queueLength"));
  }, ["--gateway", censor]);
  await eventually(async () => (await checkpoint())[2] === (await portal.read("queueLength")));
});

test("an exit that could pay and has not run is owed until it is excused, and no copy undoes that", async (t) => {
  const { account: user } = await newKey();
  await connect(1, FAUCET).sendTransactionSync({ to: user.address, value: parseEther("1") });
  const wronged = await sign(user, { ...call(bridge, "withdraw", COIN, 1n, user.address), value: 1n, accessList: declaring(1) });
  const censor = await faultyNode(t, (_, params) => assert.notEqual(params?.[0], wronged), (path) => new URL(path, httpUrl(1)).href);
  await without(["relayer"], async () => {}, ["--gateway", censor]);
  t.after(() => without(["relayer"], async () => {}));
  assert.ok(!(await isServed(wronged)));
  const [, delivered, served] = await checkpoint();
  assert.equal(served, delivered - 1n);
  await without([0, 1, 2, 3, 4].map((number) => `attester-${number}`), async () => {}, ["--excuse", `${served}`]);
  assert.ok(await isServed(wronged));
});

test("a client that takes all of a signing port's connections gives way to another", async (t) => {
  const { hostname: host, port } = new URL(config.attesters[0]);
  let reply = "";
  // Another client may free a place at any time, so no one connection is sure to be refused.
  for (let count = 0; count < 600 && !reply.startsWith("HTTP/1.1 503"); count++) {
    const socket = createConnection({ host, port: Number(port), localAddress: "127.0.0.2" }).on("error", () => {});
    t.after(() => socket.destroy());
    await once(socket, "connect");
    if (count < 550) continue;
    socket.write("GET /metrics HTTP/1.1\r\nhost: attester\r\n\r\n");
    reply = `${await once(socket, "data")}`;
  }
  assert.match(reply, /^HTTP.1.1 503/);
  assert.ok((await fetch(`${config.attesters[0]}/queue/0`)).ok);
});

test("an attester signs nothing for a genesis that the portal does not back", async (t) => {
  const [{ file }, gateway, port] = [await newKey(), await faultyNode(t, () => assert.fail()), Number(new URL(config.attesters[0]).port) + 20];
  /** @type {[RegExp, (account: any, files: any) => unknown][]} */
  const plants = [
    [/signature/, () => {}],
    [/the portal backs only/, (_, files) => (files.population = null)],
    [/code is not one that a release builds/, (account) => (account.code += "00")],
    [/storage that its constructor does not/, (account) => (account.storage["0x5"] = "0x1")],
  ];
  for (const [answer, plant] of plants) {
    const dir = mkdtempSync(join(DIR, "../planted-"));
    /** @param {string} name */
    const read = (name) => readFileSync(join(DIR, name), "utf8");
    const files = { genesis: JSON.parse(read("genesis.json")), population: JSON.parse(read("population.json")) };
    plant(files.genesis.chainAlloc[1][bridge.address], files);
    for (const [name, content] of Object.entries(files)) writeFileSync(join(dir, `${name}.json`), JSON.stringify(content));
    writeFileSync(join(dir, "config.toml"), read("config.toml").replace(/^genesis = .*$/m, ""));
    cpSync(join(DIR, "bridge.json"), join(dir, "bridge.json"));
    const flags = ["--dir", dir, "--data-dir", dir, "--key", file, "--gateway", gateway, "--port", `${port}`, "--follower-port", `${port + 1}`];
    const attester = spawn(BINARY, ["bridge", "attest", ...flags], { stdio: "ignore" });
    const closed = once(attester, "close");
    const reply = eventually(() => fetch(`http://127.0.0.1:${port}/queue/0`).then((it) => it.text(), () => undefined));
    assert.match(await reply.finally(() => attester.kill("SIGKILL")), answer);
    await closed;
  }
});

/** @param {Hex} token whose wrapped form genesis has on chain 2 @param {Hex} key that holds 9 of it */
export const testPlanted = (token, key) =>
  test("a token that genesis planted takes nothing from real deposits", async () => {
    await anvil("anvil_setCode", token, await anvil("eth_getCode", await listToken(0), "latest"));
    const real = contract(ethereum, token, Token.abi);
    await real.write("mint", [FAUCET.address, 10n]);
    await real.write("approve", [portal.address, maxUint256]);
    await portal.write("list", [token, 10n, "USD", 6]);
    const [index, { flags }] = [await portal.read("queueLength"), await newKey(key)];
    await deposit(token, 10n, 1, FAUCET.address);
    await allDelivered();
    const url = `${config.attesters[0]}/checkpoint/${(await sealed()) + 1}`;
    await eventually(async () => /nothing backs/.test(await (await fetch(url)).text()));
    await wait(8);
    const follower = `http://127.0.0.1:${Number(new URL(url).port) + 10}`;
    await assert.rejects(flotilla("bridge", "escape", "--chain", 2, "--token", token, "--gateway", follower, ...flags), /BadProof/);
    await flotilla("bridge", "refund", index, ...flags);
    assert.equal(await balance(0, token, FAUCET.address), 10n);
  });
