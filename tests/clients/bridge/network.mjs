// Both sides of the cluster under test, which `up --bridge` started, and the programs between them.
// @ts-check

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, openSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { promisify } from "node:util";
import { createWalletClient, http, maxUint256, parseEther, publicActions, toHex, zeroAddress } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { anvil as chain } from "viem/chains";
import { FAUCET, ask, compileFile, connect, eventually } from "../support.mjs";

/** @import { Abi, Hex } from "viem" */
/** @typedef {{ blockNumber?: bigint }} At */

export const { FLOTILLA_BINARY: BINARY = "", FLOTILLA_DIR: DIR = "", FLOTILLA_BRIDGE_CONTRACTS: CONTRACTS = "" } = process.env;
export const COIN = zeroAddress;
export const ATTESTERS = [0, 1, 2, 3, 4].map((number) => `attester-${number}`);
/** @param {string[]} path */
const json = (...path) => JSON.parse(readFileSync(join(...path), "utf8"));
/** @type {{ version?: number, portal: Hex, ethereum: string, attesters: string[] }} */
export const config = json(DIR, "bridge.json");

/** The start of a command that deposits, into any version. */
export const DEPOSIT = ["bridge", "deposit", ...((config.version ?? 1) < 3 ? ["--despite-old-contracts"] : [])];

/** As the portal's owner. */
export const ethereum = createWalletClient({ account: FAUCET, chain, transport: http(config.ethereum, { timeout: 120_000 }), cacheTime: 0 }).extend(publicActions);

/** @param {string} method @param {unknown[]} params */
export async function anvil(method, ...params) {
  const { result, error } = await ask(config.ethereum, method, ...params);
  assert.equal(error, undefined);
  return result;
}

/**
 * The URL of a node in front of the anvil, for one test. `rule` gives a result of its own, or nothing for the anvil's. If it
 * throws, the node answers with HTTP 503.
 * @param {import("node:test").TestContext} t @param {(method: string, params: any[]) => unknown} rule
 * @param {(path: string) => string} behind the URL of another node to stand in front of
 */
export async function faultyNode(t, rule, behind = () => config.ethereum) {
  const server = createServer(async (request, response) => {
    try {
      const { method, params } = JSON.parse(await text(request));
      const result = await rule(method, params);
      response.end(JSON.stringify(result === undefined ? await ask(behind(request.url ?? "/"), method, ...(params ?? [])) : { result }));
    } catch {
      response.writeHead(503).end();
    }
  });
  // A program that goes on asking would keep its connection, and so this process, alive.
  t.after(() => server.close().closeAllConnections());
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
}

/** @param {Hex} hash */
export async function mined(hash) {
  const receipt = await eventually(() => anvil("eth_getTransactionReceipt", hash));
  assert.equal(receipt.status, "0x1");
  return receipt;
}

/** @param {Pick<import("viem").PublicActions, "readContract">} client @param {Hex} address @param {Abi} abi */
export const contract = (client, address, abi) => ({
  address,
  abi,
  /** @param {string} functionName @param {unknown[]} args @param {At} at @returns {Promise<any>} */
  read: (functionName, args = [], at = {}) => client.readContract({ address, abi, functionName, args, ...at }),
  /** On Ethereum. @param {string} functionName @param {unknown[]} args */
  write: async (functionName, args, value = 0n) => mined(await ethereum.writeContract({ address, abi, functionName, args, value, gas: 1_000_000n })),
});

export const portal = contract(ethereum, config.portal, json(CONTRACTS, "out/Portal.json").abi);
export const bridge = contract(connect(1, FAUCET), "0x000000000000000000000000000000000000f108", json(CONTRACTS, "out/Bridge.json").abi);
export const { Token, Refuser } = compileFile("../../contracts/bridge/test/Awkward.sol");

/** @param {number} quirk @returns {Promise<Hex>} */
export async function listToken(quirk) {
  const token = contract(ethereum, (await mined(await ethereum.deployContract({ ...Token, args: [quirk] }))).contractAddress, Token.abi);
  await token.write("mint", [FAUCET.address, parseEther("1000000")]);
  await token.write("approve", [portal.address, maxUint256]);
  await portal.write("list", [token.address, parseEther("1000000"), "USD", 6]);
  return token.address;
}

/** @param {Hex} token @param {bigint} amount @param {number} chain @param {Hex} to */
export const deposit = (token, amount, chain, to) => portal.write("deposit", [token, amount, chain, to], token === COIN ? amount : 0n);

/** @returns {Promise<{ chain: number, token: Hex, from: Hex, to: Hex, amount: bigint, data: Hex }[]>} */
export async function messages() {
  const events = await ethereum.getContractEvents({ address: portal.address, abi: portal.abi, eventName: "Enqueued", fromBlock: 0n });
  return events.map((/** @type {any} */ { args }) => args.message);
}

export const allDelivered = () => eventually(async () => (await bridge.read("delivered")) === (await portal.read("queueLength")));

/** Chain 0 is Ethereum. @param {number} chain @param {Hex} token @param {Hex} address @returns {Promise<bigint>} */
export async function balance(chain, token, address) {
  const client = chain ? connect(chain, FAUCET) : ethereum;
  if (token === COIN) return client.getBalance({ address });
  return contract(client, chain ? await bridge.read("wrapped", [token]) : token, Token.abi).read("balanceOf", [address]);
}

/** A key that has ETH only on Ethereum, and the flags that name it. */
export async function newKey(key = generatePrivateKey()) {
  const account = privateKeyToAccount(key);
  const file = join(DIR, `${account.address}.key`);
  writeFileSync(file, key);
  if (account.address !== FAUCET.address) await anvil("anvil_setBalance", account.address, toHex(parseEther("100")));
  return { account, address: account.address, file, flags: ["--dir", DIR, "--key", file] };
}

/** What the command prints. To save time, a payout or a deployment gets its finality as soon as it waits for that. @param {unknown[]} args */
export async function flotilla(...args) {
  const run = promisify(execFile)(BINARY, args.map(String));
  if (/^(claim|refund|escape|recover|deploy|nominate|rotate)/.test(`${args[1]}`)) {
    run.child.stderr?.on("data", (said) => /it is mined/.test(said) && anvil("anvil_mine", 4));
  }
  return (await run).stdout.trim();
}

/** How much the portal pays for a command, which it must then refuse. It asks the newest follower. @param {Hex} asset @param {unknown[]} args */
export async function paidOnce(asset, ...args) {
  const [before, command] = [await balance(0, asset, portal.address), ["bridge", ...args, "--gateway", await newestFollower()]];
  await flotilla(...command);
  await assert.rejects(flotilla(...command), /AlreadyPaid/);
  return before - (await balance(0, asset, portal.address));
}

export async function newestFollower() {
  const slots = await Promise.all(config.attesters.map(async (url) => (await fetch(`${url}/slot`)).json()));
  return `http://127.0.0.1:${Number(new URL(config.attesters[slots.indexOf(Math.max(...slots))]).port) + 10}`;
}

/** The portal's owner, who is also its trustee. */
export const ownerKey = () => newKey(toHex(FAUCET.getHdKey().privateKey ?? assert.fail()));

/** @type {{ name: string, pid: number, command: string[] }[]} */
const processes = json(DIR, "bridge/processes.json");

/** When the process with this id began, if there is one. A busy machine soon gives the id to another. @param {number} pid */
function startOf(pid) {
  try {
    return readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1].split(" ")[19];
  } catch {
    return undefined;
  }
}

/** Kills these of the bridge's programs. @param {string[]} names */
export async function kill(names) {
  const victims = processes.filter(({ name }) => names.includes(name));
  const starts = victims.map(({ pid }) => startOf(pid));
  for (const { pid } of victims) process.kill(pid, "SIGKILL");
  await eventually(() => victims.every(({ pid }, place) => !startOf(pid) || startOf(pid) !== starts[place]));
  return victims;
}

/** Kills these, and starts them again after `run`. @param {string[]} names @param {() => Promise<unknown>} run @param {string[]} flags to add */
export async function without(names, run, flags = []) {
  const victims = await kill(names);
  try {
    await run();
  } finally {
    for (const victim of victims) {
      const log = openSync(join(DIR, `logs/${victim.name}.log`), "a");
      const child = spawn(BINARY, [...victim.command.slice(1), ...flags], { stdio: ["ignore", log, log], env: { ...process.env, FLOTILLA_PARENT: `${process.pid}` } });
      closeSync(log);
      child.unref();
      victim.pid = child.pid ?? assert.fail();
    }
  }
}

/** What three attesters sign, or nothing if one refuses. @param {string} path */
export async function attested(path) {
  const signer = (/** @type {number} */ number) => BigInt(accountOf(`attester-${number}`).address);
  const replies = await Promise.all([0, 1, 2].sort((a, b) => (signer(a) < signer(b) ? -1 : 1)).map((number) => fetch(`${config.attesters[number]}/${path}`)));
  if (!replies.every(({ ok }) => ok)) return undefined;
  /** @type {{ statement: Hex, signature: Hex }[]} */
  const all = await Promise.all(replies.map((reply) => reply.json()));
  return { statement: all[0].statement, signatures: all.map(({ signature }) => signature) };
}

/** @param {string} name */
export const accountOf = (name) => privateKeyToAccount(/** @type {Hex} */ (readFileSync(join(DIR, `bridge/${name}.key`), "utf8")));
