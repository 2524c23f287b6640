// Reads a second from one gateway and from anvil, alone and during writes. It starts both on the same genesis,
// measures them alternately, checks every answer, and reports each figure's worst round. Needs `npm ci` here and in tests/.
//
//   node tests/clients/reads.bench.mjs BINARY [--accounts N] [--writes TX/S] [--seconds S] [--rounds N] [--port PORT]
// @ts-check

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomBytes, randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { loadavg, tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Worker } from "node:worker_threads";
import { encodeDeployData, getContractAddress, keccak256, toHex } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { startAnvil } from "./foundry.mjs";
import { READS, address, alloc, transfer, uniswap } from "./reads/world.mjs";
import { openSocket } from "./socket.mjs";

/** @typedef {import("viem").Hex} Hex */
/** @typedef {Awaited<ReturnType<typeof connect>>} Server */
/** @typedef {import("./reads/world.mjs").Blocks} Blocks */

const [CHAIN_ID, READERS, OUTSTANDING, WRITERS, PAYMENTS] = [7_350_001, 16, 256, 200, 1_000];
const BLOCK_MS = 20;
const METHODS = Object.keys(READS);

/** @param {number} value */
const option = (value) => /** @type {const} */ ({ type: "string", default: String(value) });
const options = { accounts: option(1_000), writes: option(500), seconds: option(1), rounds: option(3), port: option(8545) };
const { values, positionals } = parseArgs({ options, allowPositionals: true });
const binary = positionals[0] ?? assert.fail("name the flotilla binary");
const { accounts, writes, seconds, rounds, port } = Object.fromEntries(Object.entries(values).map(([name, text]) => [name, Number(text)]));

const seed = randomBytes(12).toString("hex");
const [holder, ...writers] = Array.from({ length: 1 + WRITERS }, () => privateKeyToAccount(generatePrivateKey()));
const shape = { seed, accounts, pools: Math.max(10, Math.floor(accounts / 1_000)) };

/** Starts both servers, and stops them when this process ends. */
async function startServers() {
  const scratch = mkdtempSync(join(tmpdir(), "flotilla-reads-"));
  const genesis = join(scratch, "genesis.json");
  const state = alloc(shape, [holder, ...writers].map((sender) => sender.address));
  writeFileSync(genesis, JSON.stringify({ config: { chainId: CHAIN_ID }, gasLimit: toHex(1e9), difficulty: "0x0", alloc: state }));
  const up = ["up", "--dir", join(scratch, "cluster"), "--port", String(port), "--alloc", `1=${genesis}`];
  const cluster = spawn(binary, up, { stdio: ["ignore", "pipe", "inherit"] });
  process.on("SIGINT", () => process.exit(1)).on("SIGTERM", () => process.exit(1));
  process.on("exit", () => {
    cluster.kill();
    rmSync(scratch, { recursive: true, maxRetries: 10 });
  });
  // Without pruning, anvil copies its whole state for every block.
  const limits = ["--prune-history", "--no-mining", "--gas-limit", "1000000000", "--max-transactions", "10000"];
  const anvil = await startAnvil("--init", genesis, "--base-fee", "1000000", ...limits);
  process.on("exit", anvil.stop);
  for await (const line of createInterface(cluster.stdout)) {
    if (line.startsWith("ready")) return Promise.all([connect("Flotilla", `ws://127.0.0.1:${port}/chain/1`), connect("anvil", anvil.url.replace("http", "ws"))]);
  }
  assert.fail("the cluster did not start");
}

/** @param {string} name @param {string} url */
async function connect(name, url) {
  const socket = await openSocket(url);
  /** @param {string} method @param {unknown[]} params */
  const call = async (method, ...params) => {
    const { result, error } = await socket.ask(method, ...params);
    return error ? assert.fail(`${name} ${method}: ${error.message}`) : result;
  };
  /** @param {Hex} raw */
  const send = async (raw) => {
    const receipt = await call("eth_sendRawTransactionSync", raw);
    assert.equal(receipt.status, "0x1");
    return receipt;
  };
  return { name, url, call, send };
}

/** @param {import("viem").LocalAccount} sender @param {number} nonce @param {{ to?: Hex, data: Hex, gas?: bigint }} fields */
const sign = (sender, nonce, fields) =>
  sender.signTransaction({ chainId: CHAIN_ID, nonce, gas: 60_000n, maxFeePerGas: 10n ** 10n, maxPriorityFeePerGas: 0n, ...fields });

/** The router's deployment, and the payments whose receipts and logs are read. */
function signHistory() {
  const { abi, bytecode } = uniswap("v2-periphery/build/UniswapV2Router02");
  const deployment = encodeDeployData({ abi, bytecode: `0x${bytecode}`, args: [address(seed, "factory"), address(seed, "token")] });
  const payments = Array.from({ length: PAYMENTS }, (_, index) =>
    sign(holder, 1 + index, { to: address(seed, "token"), data: transfer(address(seed, "account", index), index + 1) }),
  );
  return Promise.all([sign(holder, 0, { data: deployment, gas: 6_000_000n }), ...payments]);
}

/** Puts the history in one block of each server, or two if it straddles a slot. @param {Server[]} servers @param {Hex[]} history @returns {Promise<Blocks[]>} */
async function replay([flotilla, anvil], history) {
  const receipts = [];
  for (let at = 0; at < history.length; at += 50) receipts.push(...(await Promise.all(history.slice(at, at + 50).map(flotilla.send))));
  await anvil.call("anvil_setLoggingEnabled", false);
  for (const raw of history) await anvil.call("eth_sendRawTransaction", raw);
  await anvil.call("evm_mine");
  const mined = await anvil.call("eth_blockNumber");
  return [{ fromBlock: receipts[0].blockNumber, toBlock: receipts.at(-1).blockNumber }, { fromBlock: mined, toBlock: mined }];
}

/** Token transfers to new accounts, for one measurement. @param {number} first How many were signed before. */
const signWrites = (first) =>
  Promise.all(
    Array.from({ length: writes * seconds }, (_, offset) => {
      const index = first + offset;
      const fields = { to: address(seed, "token"), data: transfer(address(seed, "payee", index), 1) };
      return sign(writers[index % WRITERS], Math.floor(index / WRITERS), fields);
    }),
  );

/** An open loop: each receipt's wait counts from when its transaction was due. @param {Server} server @param {Hex[]} signed */
async function write(server, signed) {
  const start = performance.now();
  /** @type {number[]} */
  const waits = [];
  const sends = signed.map(async (raw, index) => {
    const due = (1000 * index) / writes;
    await sleep(due);
    // On a large state anvil can give up waiting. Its wait is then understated.
    await server.send(raw).catch((error) => assert.match(error.message, /^anvil .*confirmation timeout/));
    waits.push(performance.now() - start - due);
  });
  // Left to itself, anvil mines a block for each transaction, and cannot keep up.
  while (server.name === "anvil" && waits.length < signed.length) await Promise.all([server.call("evm_mine"), sleep(BLOCK_MS)]);
  await Promise.all(sends);
  return waits;
}

/** @param {Omit<import("./reads/reader.mjs").Job, "outstanding">} job */
async function read(job) {
  for (const reader of readers) reader.postMessage({ ...job, outstanding: OUTSTANDING / READERS });
  /** @type {import("./reads/reader.mjs").Tally[]} */
  const tallies = (await Promise.all(readers.map((reader) => once(reader, "message")))).flat();
  const rate = Math.round(tallies.reduce((sum, tally) => sum + tally.rate, 0));
  const clientBusy = Math.round(100 * Math.max(...tallies.map((tally) => tally.busy)));
  const errors = tallies.reduce((sum, tally) => sum + tally.errors, 0);
  return { rate, errors, p99: percentile(tallies.flatMap((tally) => tally.waits), 0.99), clientBusy };
}

/** @param {number[]} waits @param {number} share */
const percentile = (waits, share) => Math.round(Float64Array.from(waits).toSorted()[Math.floor(share * waits.length)]);

const readers = Array.from({ length: READERS }, () => new Worker(new URL("reads/reader.mjs", import.meta.url)));
const cases = [
  ...METHODS.map((method) => ({ method, writing: false })),
  ...[undefined, ...METHODS].map((method) => ({ method, writing: true })),
];
const [servers, history] = [await startServers(), await signHistory()];
const blocks = await replay(servers, history);
const router = getContractAddress({ from: holder.address, nonce: 0n });
const world = { ...shape, router, holder: holder.address, payments: history.slice(1).map((raw) => keccak256(raw)) };
const batches = await Promise.all(Array.from({ length: rounds * (1 + METHODS.length) }, (_, index) => signWrites(index * writes * seconds)));
/** @param {number} side @param {string} method @param {number} hottest */
const job = (side, method, hottest) => ({ url: servers[side].url, method, world: { ...world, ...blocks[side] }, hottest, seconds });
// Warms the client's compiler, and waits for the history's block to be sealed.
for (const method of METHODS) for (const side of servers.keys()) await read({ ...job(side, method, 0), seconds: 0.2 });

/** For each case and server, every round's figures. @type {Record<string, number>[][][]} */
const figures = cases.map(() => servers.map(() => []));
for (let round = 1; round <= rounds; round++) {
  console.error(`round ${round}, seed ${seed}, load average ${loadavg()[0]}`);
  for (const [row, { method, writing }] of cases.entries()) {
    // The popular items move each time, so that earlier measurements leave most of a large state cold.
    const [hottest, signed] = [randomInt(accounts), (writing && batches.shift()) || []];
    for (const [side, server] of servers.entries()) {
      const [reads, waits] = await Promise.all([method ? read(job(side, method, hottest)) : undefined, write(server, signed)]);
      const result = { ...reads, ...(writing && { writeP50: percentile(waits, 0.5), writeP99: percentile(waits, 0.99) }) };
      figures[row][side].push(result);
      console.error(server.name, method ?? "no reads", JSON.stringify(result));
    }
  }
}

console.log("| Reads | Writes/s | Flotilla reads/s | anvil reads/s | Worst ratio | Flotilla receipt p50 / p99 ms | anvil receipt p50 / p99 ms |");
console.log("|---|---|---|---|---|---|---|");
for (const [row, { method, writing }] of cases.entries()) {
  const [ours, theirs] = figures[row];
  const rates = figures[row].map((results) => Math.min(...results.map(({ rate }) => rate)).toLocaleString("en"));
  const ratio = Math.min(...ours.map(({ rate }, round) => rate / theirs[round].rate)).toFixed(1);
  const waits = figures[row].map((results) => ["writeP50", "writeP99"].map((key) => Math.max(...results.map((result) => result[key]))).join(" / "));
  const cells = [method ?? "none", writing ? writes : 0, ...(method ? [...rates, ratio] : ["", "", ""]), ...(writing ? waits : ["", ""])];
  console.log(`| ${cells.join(" | ")} |`);
}
process.exit();
