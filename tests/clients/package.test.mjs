// The package in sdk/, packed and then installed in an empty folder.
// @ts-check

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdtempSync, readdirSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join, relative } from "node:path";
import { pipeline } from "node:stream";
import { test } from "node:test";
import { promisify } from "node:util";
import { parseTransaction, toHex, zeroAddress } from "viem";
import { generatePrivateKey, privateKeyToAccount, privateKeyToAddress } from "viem/accounts";
import { formatAbiItem } from "viem/utils";
import { balances, call, chainIds, declaring, deploy, leg, send, system } from "./contracts.mjs";
import { Counter, GATEWAY, SYSTEM, ask, calldata, chainId, compileFile, eventually, httpUrl, newCounter, newUser, reached, rpc, socketUrl } from "./support.mjs";
import { follow } from "./tools/follower.mjs";
import { reorg, skip } from "./tools/operator.mjs";

const ROOT = join(import.meta.dirname, "../..");
const app = mkdtempSync(join(tmpdir(), "flotilla-package-"));
process.on("exit", () => rmSync(app, { recursive: true }));
/** @param {string} program @param {string[]} args */
const inApp = (program, ...args) => promisify(execFile)(program, args, { cwd: app }).catch((error) => assert.fail(error.stdout + error.stderr));

await inApp("npm", "pack", "--offline", "--ignore-scripts=false", join(ROOT, "sdk"));
// The application's other packages are linked, so that this needs no registry.
await inApp("npm", "install", "--offline", "--legacy-peer-deps", "--no-audit", "--prefix", app, `./${readdirSync(app)[0]}`);
for (const name of ["viem", "@wagmi"]) symlinkSync(join(ROOT, "node_modules", name), join(app, "node_modules", name));
cpSync(join(ROOT, "sdk/test"), app, { recursive: true });
writeFileSync(join(app, "app.mjs"), 'export * as sdk from "@flotilla/sdk"; export * as viem from "viem"; export * as wagmi from "@wagmi/core";');
const { sdk, viem, wagmi } = await import(join(app, "app.mjs"));

const network = await sdk.getNetwork(GATEWAY);
const newAddress = () => privateKeyToAddress(generatePrivateKey());
/** @param {number} chain @param {string} address */
const balance = async (chain, address) => Number(await rpc(chain, "eth_getBalance", address, "latest"));
/** @param {unknown} transport */
const newClient = async (transport = viem.http()) => viem.createClient({ account: (await newUser(1)).account, chain: network.chain(1), transport });

/** A counter on chain 1 that also adds to one on chain 2. */
async function newCounters() {
  const [near, far] = [await newCounter(1), await newCounter(2)];
  return {
    /** @param {bigint} amount */
    addFar: (amount) => ({ abi: Counter.abi, address: near, functionName: "addBoth", args: [BigInt(chainId(2)), far, 1n, amount] }),
    farCount: async () => Number(await rpc(2, "eth_call", { to: far, data: calldata("count") })),
  };
}

/** wagmi, connected to an injected wallet that drops access lists and makes its own estimates. */
async function newWagmi() {
  const { address, client } = await newUser(1);
  /** @param {{ method: string, params: any[] }} call */
  async function request({ method, params }) {
    if (method === "eth_accounts" || method === "eth_requestAccounts") return [address];
    if (method === "eth_chainId") return toHex(chainId(1));
    if (method !== "eth_sendTransaction") throw { code: 4200, message: `${method} is not supported` };
    const [{ from, to, data, value = "0x0" }] = params;
    const { result: gas, error } = await ask(httpUrl(1), "eth_estimateGas", { from, to, data, value });
    if (error) throw error;
    return client.sendTransaction({ to, data, value: BigInt(value), gas: BigInt(gas) });
  }
  const connector = wagmi.injected({ shimDisconnect: false, target: { id: "test", name: "Test", provider: { request, on() {}, removeListener() {} } } });
  const transports = Object.fromEntries(network.chains.map((/** @type {{ id: number }} */ { id }) => [id, viem.http()]));
  const config = wagmi.createConfig({ chains: network.chains, transports, storage: null, multiInjectedProviderDiscovery: false });
  // The connector finds no provider outside a browser.
  Object.assign(globalThis, { window: {} });
  await wagmi.connect(config, { connector });
  return { config, address, wallet: await wagmi.getConnectorClient(config) };
}

await import(join(app, "scripted.test.mjs"));

test("its types fit viem and wagmi, and refuse a wrong call", async () => {
  await inApp(join(ROOT, "node_modules/.bin/tsc"), "--noEmit", "--strict", "--skipLibCheck", "--module", "nodenext", "--target", "es2023", "types.mts");
});

test("its Solidity compiles alone, and its ABI matches", () => {
  /** @param {string} file */
  const shipped = (file) => compileFile(relative(import.meta.dirname, join(app, "node_modules/@flotilla/sdk/contracts", file)));
  /** @param {readonly any[]} abi */
  const items = (abi) => new Set(abi.map((item) => [formatAbiItem(item, { includeName: true }), item.stateMutability, item.outputs?.map((/** @type {any} */ { type }) => type)].join()));
  assert.deepEqual(items(sdk.systemAbi), items([...shipped("IChains.sol").IChains.abi, ...shipped("Chains.sol").Chains.abi]));
  assert.ok(shipped("accounts/SafeLink.sol").SafeLink && shipped("testing/TestChains.sol").TestChains);
});

test("each chain of the network is where it says", async () => {
  assert.equal(network.chains.length, (await rpc(1, "flotilla_getStatus")).chains);
  for (const { id, rpcUrls, contracts } of network.chains) {
    assert.equal(Number((await ask(rpcUrls.default.http[0], "eth_chainId")).result), id);
    assert.match((await ask(rpcUrls.default.http[0], "eth_getCode", contracts.multicall3.address, "latest")).result, /^0x../);
  }
  assert.equal(network.chain(2).rpcUrls.default.webSocket[0], socketUrl(2));
});

test("in wagmi a simulation passes and the write fails with 0xf09241d1, but `write` succeeds", async () => {
  const [{ config, wallet }, { addFar, farCount }] = [await newWagmi(), await newCounters()];
  const { request } = await wagmi.simulateContract(config, addFar(5n));
  await assert.rejects(wagmi.writeContract(config, request), (/** @type {Error} */ error) => {
    assert.match(error.message, /0xf09241d1/);
    const { errorName, args } = sdk.decodeRevert(error);
    assert.deepEqual([errorName, args], ["UndeclaredChain", [BigInt(chainId(2))]]);
    return true;
  });
  await assert.rejects(sdk.write(wallet, { ...request, declareBy: "accessList" }), /is not declared/);
  assert.equal(await farCount(), 0);

  assert.equal((await sdk.write(wallet, request)).status, "success");
  assert.equal(await farCount(), 5);
  await wagmi.sendTransaction(config, await sdk.declareChains(wallet, sdk.run(sdk.leg({ ...addFar(2n), chainId: chainId(1) }))));
  assert.equal(await farCount(), 7);
});

test("a call is estimated at the price that it will pay, and refused if it cannot pay", async () => {
  const [{ wallet }, key, { client }] = [await newWagmi(), await newClient(), await newUser(1)];
  // It stores the gas price.
  const { contractAddress: to } = await client.sendTransactionSync({ data: "0x623a5f555f526003601df3" });
  assert.ok((await sdk.declareChains(wallet, { to })).gas > 43_000n);
  assert.equal((await sdk.send(key, { to })).status, "success");
  // An address takes the wallet's path, and a key the other.
  for (const account of [newAddress(), privateKeyToAccount(generatePrivateKey())]) await assert.rejects(sdk.send(key, { to, account }), sdk.RefusedError);
  for (const payer of [wallet, key]) await assert.rejects(sdk.send(payer, { to, value: 10n ** 19n }), sdk.RefusedError);
  await assert.rejects(sdk.send(key, { to, maxFeePerGas: 1n }), sdk.RefusedError);
});

test("a whole balance can go to a contract, and an empty account can declare a call", async () => {
  const [key, { client }] = [await newClient(), await newUser(1)];
  // It reads a slot, which a whole access list would name.
  const { contractAddress: to } = await client.sendTransactionSync({ data: "0x615f545f526002601ef3" });
  const [gas, maxFeePerGas] = [23_102n, 10n ** 9n];
  const value = BigInt(await rpc(1, "eth_getBalance", key.account.address, "latest")) - gas * maxFeePerGas;
  assert.equal((await sdk.send(key, { to, gas, maxFeePerGas, value })).status, "success");
  assert.ok((await sdk.declareChains(key, { to, account: newAddress() })).gas >= gas);
});

test("a wallet can make a standing declaration", async () => {
  const call = { address: SYSTEM, abi: sdk.systemAbi, functionName: "declare", args: [[BigInt(chainId(2))]] };
  assert.equal((await sdk.write((await newWagmi()).wallet, call)).status, "success");
});

test("a wallet's call keeps its sender and value, and is wrapped only if it crosses", async () => {
  const [{ address, wallet }, { addFar }, payee] = [await newWagmi(), await newCounters(), newAddress()];
  const { logs } = await sdk.write(wallet, addFar(1n));
  assert.equal(viem.parseEventLogs({ abi: Counter.abi, logs })[0].args.by, address);
  await sdk.write(wallet, { address: SYSTEM, abi: sdk.systemAbi, functionName: "callOn", args: [chainId(3), payee, "0x"], value: 9n });
  assert.equal((await sdk.send(wallet, { to: payee, value: 4n })).to, payee.toLowerCase());
  assert.deepEqual([await balance(1, payee), await balance(3, payee)], [4, 9]);
});

test("a wallet sweeps a proxy as a key does, and `throughProxy` pays one that nobody has opened", async () => {
  const [{ address, client: signer }, client] = [await newUser(1), await newClient()];
  const [payee, counter] = [newAddress(), await newCounter(2)];
  await sdk.send(client, await sdk.throughProxy(client, { chainId: chainId(2), to: payee, value: 5n }));
  assert.equal(await balance(2, payee), 5);

  const system = { address: sdk.systemAddress, abi: sdk.systemAbi, args: [BigInt(chainId(2)), counter] };
  const proxy = await signer.readContract({ ...system, functionName: "proxyOf" });
  await sdk.send(client, { to: proxy, value: 7n });
  await sdk.write(client, { ...system, functionName: "open" });
  /** @param {{ method: string, params: any[] }} call */
  async function request({ method, params }) {
    if (method === "eth_chainId") return toHex(chainId(1));
    const [{ to, data, gas, accessList }] = params;
    return signer.sendTransaction({ to, data, accessList, gas: BigInt(gas) });
  }
  await sdk.send(viem.createClient({ account: address, chain: network.chain(1), transport: viem.custom({ request }) }), { to: proxy });
  assert.equal(await balance(2, counter), 7);
});

test("nobody can run an expired send with its bytes", async () => {
  const [client, to] = [await newClient(), newAddress()];
  let bytes = "";
  const onSigned = (/** @type {{ raw: string }} */ { raw }) => (bytes = raw);
  await assert.rejects(sdk.send(client, { to, value: 1n, expiresAtMs: Date.now() - 1, onSigned }), { reason: "expired" });
  for (const [method, ...more] of [["eth_sendRawTransaction"], ["eth_sendRawTransactionSync", null, { expiresAtMs: 2 * Date.now() }]]) {
    assert.equal((await ask(httpUrl(1), `${method}`, bytes, ...more)).error?.data?.reason, "expired");
  }
  await sdk.send(client, { to, value: 2n, expiresAtMs: Date.now() + 600_000 });
  assert.equal(await balance(1, to), 2);
});

test("a key declares by access list, and errors from another chain are decoded", async () => {
  const [client, { addFar }] = [await newClient(), await newCounters()];
  const { to, transactionHash: hash } = await sdk.write(client, addFar(1n));
  assert.equal(to, addFar(1n).address);
  assert.deepEqual((await sdk.getJournal(client, { hash })).map((/** @type {any} */ it) => [it.toChain, it.value]), [[chainId(2), 0n]]);

  await assert.rejects(sdk.write(client, addFar(13n)), { errorName: "Error", args: ["unlucky"], receipt: undefined });
  await assert.rejects(sdk.write(client, { ...addFar(1n), chainIds: [chainId(3)] }), { errorName: "UndeclaredChain" });
  await assert.rejects(sdk.send(client, sdk.run({ chainId: chainId(2), to: zeroAddress, data: "0x01" })), { errorName: "NoCode" });
  const { errorName, args, receipt } = await sdk.write(client, { ...addFar(1001n), gas: 300_000n }).catch((/** @type {Error} */ error) => error);
  assert.deepEqual([errorName, args], ["TooMuch", [1001n]]);
  assert.equal((await sdk.getTransactionStatus(client, { hash: receipt.transactionHash })).state, "final");
  await assert.rejects(sdk.send(client, { to, expiresAtMs: 1, gas: 30_000n }), { name: "RefusedError", reason: "expired" });
});

test("equal payments at once, whose first replies are all lost, each pay once", async () => {
  const seen = new Set();
  /** @param {string} url @param {RequestInit} init */
  async function fetchFn(url, init) {
    const [reply, { method, params }] = [await fetch(url, init), JSON.parse(`${init.body}`)];
    if (method !== "eth_sendRawTransactionSync" || seen.has(params[0])) return reply;
    seen.add(params[0]);
    await reply.text();
    throw new Error("connection reset");
  }
  const [client, to] = [await newClient(viem.http(undefined, { fetchFn })), newAddress()];
  await Promise.all(Array.from({ length: 5 }, () => sdk.send(client, { to, value: 1n })));
  assert.deepEqual([...seen].map((raw) => parseTransaction(raw).nonce ?? 0), [0, 1, 2, 3, 4]);
  for (const raw of seen) assert.equal((await sdk.resend(client, { raw })).status, "success");
  assert.equal(await balance(1, to), 5);
});

test("a sender pays each of many equal payments once, through lost replies, refusals and a reorg", { skip }, async () => {
  /** @type {Map<string, number>} */
  const tries = new Map();
  /** Each first try goes through, and the client is told otherwise. @param {string} url @param {RequestInit} init */
  async function fetchFn(url, init) {
    const [reply, { method, params }] = [await fetch(url, init), JSON.parse(`${init.body}`)];
    if (method !== "eth_sendRawTransactionSync" || tries.has(params[0])) return reply;
    tries.set(params[0], tries.size);
    await reply.text();
    if (tries.size % 2) throw new Error("connection reset");
    return Response.json({ error: { code: -32000, message: "expired", data: { reason: "expired" } } });
  }
  const [client, to] = [await newClient(viem.http(undefined, { fetchFn })), newAddress()];
  const sender = sdk.createSender(client, { maxInFlight: 8, chainIds: [], gas: 21_000n, expiresInMs: 100_000 });
  const pay = () => Promise.all(Array.from({ length: 30 }, () => sender.send({ to, value: 1n })));
  const receipts = await pay();
  receipts.push(...(await Promise.all([pay(), reorg(2)]))[0]);
  for (const { transactionHash: hash } of receipts) assert.equal((await sdk.waitForFinality(client, { hash })).status, "success");
  assert.deepEqual([tries.size, await balance(1, to), await rpc(1, "eth_getTransactionCount", client.account.address, "latest")], [60, 60, "0x0"]);
});

test("a sender signs no call that names another account", async () => {
  const [client, to] = [await newClient(), newAddress()];
  const sender = sdk.createSender(client, { expiresInMs: 100_000 });
  const other = privateKeyToAccount(generatePrivateKey());
  for (const account of [other, other.address]) {
    await assert.rejects(sender.send({ account, to, value: 1n }), { name: "TypeError", message: /another account/ });
  }
  await sender.send({ account: client.account, to, value: 10n });
  assert.equal(await balance(1, to), 10);
});

test("a sender's call that is in doubt holds up no other, and is judged by its own key", async () => {
  const [plain, to] = [await newClient(), newAddress()];
  /** @type {string[]} */
  const raws = [];
  /** The first bytes never arrive. @param {string} url @param {{ body: string }} init */
  const fetchFn = async (url, init) =>
    init.body.includes(raws[0]) ? Response.json({ error: { code: -32000, message: "made up" } }) : fetch(url, init);
  const client = viem.createClient({ account: plain.account, chain: plain.chain, transport: viem.http(undefined, { fetchFn }) });
  const sender = sdk.createSender(client, { maxInFlight: 1, expiresInMs: 100_000, onSigned: (/** @type {{ raw: string }} */ { raw }) => raws.push(raw) });
  const stop = new AbortController();
  const doubted = sender.send({ to, value: 1n, signal: stop.signal }).catch((/** @type {Error} */ error) => error);
  await sender.send({ to, value: 10n });
  // The account's own nonce passes that of those bytes, which says nothing of them.
  await sdk.waitForFinality(plain, { hash: (await sdk.send(plain, { to, value: 100n })).transactionHash });
  await assert.rejects(sdk.resend(client, { raw: raws[0], signal: AbortSignal.timeout(1500) }), { name: "UnknownOutcomeError" });
  stop.abort();
  assert.equal((await doubted).name, "UnknownOutcomeError");
  assert.equal((await sdk.resend(plain, { raw: raws[0] })).status, "success");
  assert.equal(await balance(1, to), 111);
});

test("a proxy's refused repeat does not hide its first try, which executes later", async () => {
  /** @type {(() => Promise<Response>) | undefined} */
  let firstTry;
  /** @param {string} url @param {{ body: string }} init */
  async function fetchFn(url, init) {
    if (!init.body.includes("eth_sendRaw")) return fetch(url, init);
    firstTry ??= () => fetch(url, { ...init, signal: null });
    return Response.json({ error: { code: -32005, message: "overloaded", data: { retryAfterMs: 50, reason: "paused" } } });
  }
  const [client, to] = [await newClient(viem.http(undefined, { fetchFn })), newAddress()];
  const stop = new AbortController();
  const sent = sdk.send(client, { to, value: 1n, signal: stop.signal }).catch((/** @type {Error} */ error) => error);
  await eventually(async () => firstTry);
  stop.abort();
  const { name, raw } = await sent;
  assert.equal(name, "UnknownOutcomeError");
  await firstTry?.();
  assert.equal((await sdk.resend(await newClient(), { raw })).status, "success");

  // This time its first try comes after the refusal is final.
  firstTry = undefined;
  await assert.rejects(sdk.send(client, { to, value: 2n, expiresAtMs: Date.now() + 1_000 }), { name: "RefusedError", reason: "paused" });
  assert.equal((await (await Object(firstTry)()).json()).error.data.reason, "expired");
  assert.equal(await balance(1, to), 1);
});

test("finality gives the receipt from after a reorg, or says that a rival took the nonce", { skip }, async () => {
  // On a slow machine the slot can be final before the reorg comes. Then the first receipts must stand, and it starts again.
  await eventually(async () => {
    const [client, bob, { addFar }] = [await newClient(), await newUser(1), await newCounters()];
    const { to, data } = sdk.leg(addFar(100n));
    const [raw, rival] = [await bob.sign(0), await bob.sign(0, { to, data, accessList: sdk.declaration([chainId(2)]) })];
    await reached("finalized", BigInt(await rpc(1, "eth_blockNumber")) + 1n);
    const [lost, kept] = [await sdk.resend(client, { raw }), await sdk.write(client, addFar(5n))];
    /** @param {{ transactionHash: string }} receipt */
    const final = ({ transactionHash: hash }) => sdk.waitForFinality(client, { hash }).catch((/** @type {Error} */ error) => error);
    const [fate, redone] = await Promise.all([final(lost), final(kept), reorg(3, rival)]);

    const isRevoked = (await rpc(1, "eth_getTransactionReceipt", lost.transactionHash)) === null;
    assert.equal(fate.name ?? fate.status, isRevoked ? "DroppedError" : "success");
    assert.deepEqual([kept, redone].map(({ logs }) => Number(logs[0].data)), [1, isRevoked ? 2 : 1]);
    if (isRevoked) await assert.rejects(sdk.resend(client, { raw }), { name: "DroppedError" });
    return isRevoked;
  });
});

test("a final payment is not called dropped though its URL also leads to a follower that is behind", { skip }, async (t) => {
  /** @type {import("node:net").Socket[]} */
  const sockets = [];
  const link = createServer((near) => {
    sockets.push(near);
    pipeline(near, connect(Number(new URL(GATEWAY).port), new URL(GATEWAY).hostname), near, () => {});
  }).listen(0, "127.0.0.1").unref();
  await once(link, "listening");
  const { base } = await follow(t, "behind", `http://127.0.0.1:${Object(link.address()).port}`);
  link.close();
  sockets.forEach((socket) => socket.destroy());
  const raw = await (await newUser(1)).sign(0);
  await reached("finalized", (await rpc(1, "eth_sendRawTransactionSync", raw)).blockNumber);

  // Of the first ten requests, the gateway gets only those for the nonce.
  let requests = 0;
  /** @param {string} url @param {{ body: string }} init */
  const fetchFn = (url, init) => fetch(++requests > 10 || init.body.includes("eth_getTransactionCount") ? url : `${base}/chain/1`, init);
  const client = viem.createClient({ chain: network.chain(1), transport: viem.http(undefined, { fetchFn }) });
  assert.equal((await sdk.resend(client, { raw })).status, "success");
});

test("getCoinPayments gives each payment once, however it was made, and they add up to the balance", async (t) => {
  const [payer, to] = [await deploy([1, 2], compileFile("contracts/Payer.sol").Payer), newAddress()];
  /** @param {string} name @param {bigint} value */
  const paying = (name, value) => ({ ...call(payer, name, to), value });
  const blocks = new Set();
  for (const request of [
    { to, value: 8n },
    paying("pay", 7n),
    paying("payNoisily", 16n),
    { ...call(system, "callOn", ...chainIds(2), to, "0x"), value: 64n, accessList: declaring(2) },
    call(system, "run", [leg(1, { to, value: 128n }), leg(2, { to, value: 256n }), leg(2, paying("pay", 7n))]),
  ]) blocks.add((await send(1, request)).blockNumber);
  const last = [...blocks].at(-1);
  /** @param {number} chain @param {string[]} exclude */
  const client = (chain, exclude = []) => viem.createClient({ chain: network.chain(chain), transport: viem.http(undefined, { methods: { exclude }, retryCount: 0 }) });
  await assert.rejects(sdk.getCoinPayments(client(1), { blockNumber: last + 999n }), /not final/);
  await reached("finalized", last);

  for (const [chain, values] of /** @type {const} */ ([[1, [8n, 1n, 2n, 16n, 128n]], [2, [64n, 256n, 1n, 2n]]])) {
    /** @param {string[]} exclude @returns {Promise<{ to: string, value: bigint }[]>} */
    const find = async (...exclude) => (await Promise.all([...blocks].map((blockNumber) => sdk.getCoinPayments(client(chain, exclude), { blockNumber })))).flat();
    const found = await find();
    assert.deepEqual(found.filter((payment) => viem.isAddressEqual(payment.to, to)).map(({ value }) => value), values);
    assert.deepEqual(await balances([chain], to), [[...values].reduce((sum, value) => sum + value, 0n)]);
    assert.deepEqual([await find("debug_traceBlockByNumber"), await find("debug_traceTransaction")], [found, found]);
  }

  await t.test("and so does getPaymentsAfter", { skip }, async (t) => {
    const history = viem.createClient({ transport: viem.http(`${(await follow(t, "payments")).base}/any`) });
    /** @type {{ chainId: number, token: null, value: bigint }[]} */
    const found = [];
    let cursor = /** @type {string | null} */ (null);
    await eventually(async () => {
      const page = await sdk.getPaymentsAfter(history, { to, cursor, fromBlock: [...blocks][0] });
      found.push(...page.payments);
      cursor = page.cursor;
      return page.nextBlock > last;
    });
    const values = [1, 2].map((chain) => found.filter((it) => it.chainId === chainId(chain) && it.token === null).map(({ value }) => value));
    assert.deepEqual(values, [[8n, 1n, 2n, 16n, 128n], [64n, 256n, 1n, 2n]]);
  });
});
