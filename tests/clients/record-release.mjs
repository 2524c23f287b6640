// Makes a fixture for crates/cli/tests/cluster/upgrade.rs, in about ten minutes:
//   FLOTILLA_GATEWAY=http://127.0.0.1:8545 node record-release.mjs RELEASED_BINARY OUT.tar.zst [--restored]
// It holds a stopped cluster without its keys, its archive, a load's history, an export, and what its gateway answered.
// With `--restored`, the cluster splits a chain and loses its log early on, and the release restores it.
// @ts-check

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { concat, encodeFunctionData, keccak256, parseAbi, slice, toHex } from "viem";

/** @typedef {import("viem").Hex} Hex */

const HISTORY = "0x0000F90827F1C53a10cb7A02335B175320002935";
const IDENTITY = "0x0000000000000000000000000000000000000004";
const ABI = parseAbi([
  "function run((uint256 chainId, address to, uint256 value, bytes data)[] legs)",
  "function callOn(uint256 chainId, address to, bytes data)",
  "function readOn(uint256 chainId, address to, bytes data)",
  "function open(uint256 chainId, address target)",
  "function remoteOf(address proxy)",
]);
const CHAINS = [1, 2, 3];
const WORKLOAD = `name = "upgrade"
seed = 1
chains = 3
users = 8
fault = [{ at = 3, kind = "reorg", depth = 2 }]
[[phase]]
seconds = 4
rate = 8
mix = [
  { kind = "transfer", share = 0.2 },
  { kind = "cross_payment", share = 0.4, span = [2, 3], fail_share = 0.2, undeclared_share = 0.2 },
  { kind = "cross_swap", share = 0.3, span = [2, 3], pool = { chain = 2 } },
  { kind = "deploy", share = 0.1 },
]`;

const [binary, out, variant] = process.argv.slice(2);
const dir = mkdtempSync(`${tmpdir()}/flotilla-`);
const flotilla = (/** @type {string[]} */ ...args) => execFileSync(binary, [...args, "--dir", dir], { encoding: "utf8" });
const status = () => JSON.parse(flotilla("status", "--json"));

writeFileSync(`${dir}/workload.toml`, WORKLOAD);
const size = ["--chain-nodes", "2", "--verifiers", "2", "--gateways", "1", "--builders", "1", "--builder-threads", "2"];
const flags = ["--dir", dir, "--port", new URL(process.env.FLOTILLA_GATEWAY ?? "").port, "--workload", `${dir}/workload.toml`, "--slot-ms", "1500"];
const start = (/** @type {string[]} */ ...args) => spawn(binary, ["up", ...args], { stdio: ["ignore", "pipe", "inherit"] });
let up = start(...flags, ...size);
await once(up.stdout, "data");
// It asks the gateway as it loads.
const { FAUCET, SYSTEM, chainId, rpc } = await import("./support.mjs");

/** @param {() => boolean} holds */
async function until(holds) {
  while (!holds()) await sleep(50);
}

/** @type {(functionName: (typeof ABI)[number]["name"], ...args: any) => { to: Hex, data: Hex }} */
const system = (functionName, ...args) => ({ to: SYSTEM, data: encodeFunctionData({ abi: ABI, functionName, args: /** @type {any} */ (args) }) });

let nonce = 0;

/** Sends what later rules may treat differently, at the start of a slot, and gives that slot. */
async function sendEdgeCases() {
  const sealed = status().sealed_slot;
  await until(() => status().sealed_slot > sealed);
  const id = (/** @type {number} */ chain) => toHex(chainId(chain), { size: 32 });
  const proxyOf = (/** @type {number} */ chain, /** @type {Hex} */ target) => slice(keccak256(concat([toHex("flotilla.proxy"), id(chain), target])), 12);
  const codeless = toHex(0xc0de0000 + nonce, { size: 20 });
  const leg = (/** @type {number} */ chain, /** @type {Hex} */ to, /** @type {Hex} */ data) => ({ chainId: BigInt(chainId(chain)), to, value: 1n, data });
  const naming = (/** @type {number} */ address, /** @type {number} */ key) => ({ address: toHex(address, { size: 20 }), storageKeys: [toHex(key, { size: 32 })] });
  const legs = [leg(2, HISTORY, toHex(sealed, { size: 32 })), leg(3, IDENTITY, `0x${"07".repeat(20_000)}`)];
  /** @type {{ to?: Hex, data?: Hex, value?: bigint, nonce?: number, accessList?: import("viem").AccessList }[]} */
  const calls = [
    { to: HISTORY, data: toHex(sealed, { size: 32 }) },
    system("run", legs),
    { data: "0x620100005ffd" }, // Reverts with 64 KiB.
    { data: "0x4460014303405f5fa2" }, // Logs PREVRANDAO and the last BLOCKHASH.
    system("run", [leg(2, codeless, "0x"), leg(3, codeless, "0x12345678")]),
    { ...system("callOn", chainId(2), codeless, "0x12345678"), value: 2n },
    system("readOn", chainId(3), SYSTEM, system("remoteOf", proxyOf(1, FAUCET.address)).data),
    // Coins wait at a proxy, until it is open and gets an empty call.
    { to: proxyOf(2, codeless), value: 5n },
    system("open", chainId(2), codeless),
    { to: proxyOf(2, codeless) },
    // A new nonce key, and an expiry.
    { to: codeless, nonce: 0, accessList: [naming(0xf10a, nonce + 1), naming(0xf109, Date.now() + 86_400_000)] },
  ];
  /** @type {import("viem").AccessList} */
  const accessList = [{ address: SYSTEM, storageKeys: CHAINS.map(id) }];
  const slots = new Set();
  for (const call of calls) {
    const fees = { gas: 2_000_000n, maxFeePerGas: 10_000_000n, maxPriorityFeePerGas: 1_000n };
    const raw = await FAUCET.signTransaction({ chainId: chainId(1), nonce: call.nonce ?? nonce++, accessList, ...fees, ...call });
    slots.add(Number((await rpc(1, "eth_sendRawTransactionSync", raw)).blockNumber));
  }
  assert.equal(slots.size, 1);
  return [...slots][0];
}

/** @param {number} exported */
async function recordAnswers(exported) {
  /** @type {unknown[]} */
  const answers = [];
  const note = async (/** @type {number} */ chain, /** @type {string} */ method, /** @type {unknown[]} */ ...params) => {
    const result = await rpc(chain, method, ...params);
    answers.push({ chain, method, params, result });
    return result;
  };
  await note(1, "flotilla_getSlot", toHex(exported));
  const open = status().sealed_slot + 1;
  for (const chain of CHAINS) {
    await note(chain, "eth_getLogs", { fromBlock: "0x1", toBlock: toHex(exported) });
    for (const hash of (await note(chain, "eth_getBlockByNumber", toHex(exported), false)).transactions) {
      await note(chain, "eth_getTransactionByHash", hash);
      if (chain === 1) await note(chain, "flotilla_getJournal", hash);
    }
    for (let slot = 1; slot <= open; slot++) {
      for (const hash of (await rpc(chain, "eth_getBlockByNumber", slot === open ? "pending" : toHex(slot), false)).transactions) {
        const { from } = await note(chain, "eth_getTransactionReceipt", hash);
        await note(chain, "eth_getBalance", from, "latest");
      }
    }
  }
  writeFileSync(`${dir}/answers.json`, JSON.stringify(answers));
}

try {
  flotilla("params", "set", `priority_calls=1:${IDENTITY}:0x12345678`);
  // These reach the archived index.
  const first = await sendEdgeCases();
  if (variant === "--restored") {
    flotilla("shards", "split", "2", "2");
    await until(() => status().archived_slot >= first);
    await sendEdgeCases();
    up.kill();
    await once(up, "exit");
    for (const voter of [0, 1, 2]) rmSync(`${dir}/data/log-${voter}`, { recursive: true });
    flotilla("restore");
    up = start("--dir", dir);
    await once(up.stdout, "data");
    nonce = Number(await rpc(1, "eth_getTransactionCount", FAUCET.address, "latest"));
    await sendEdgeCases();
  }
  await until(() => readdirSync(`${dir}/archive`, { recursive: true }).some((name) => name.includes("shards/index/")));
  // Raft's first snapshot begins a new segment. The entries of all that follows come after it.
  await until(() => !readdirSync(`${dir}/data/log-0/log`).includes("raft-0000000001"));
  flotilla("load", `${dir}/workload.toml`);
  const exported = await sendEdgeCases();
  await until(() => status().final_slot > exported + 1);
  flotilla("export", "--slot", `${exported}`, "--out", `${dir}/export`);

  // The next release must verify a redone slot, and seal an open one.
  for (const { role, pid } of JSON.parse(readFileSync(`${dir}/cluster.json`, "utf8")).nodes) {
    if (role === "verifier") process.kill(pid);
  }
  await sendEdgeCases();
  flotilla("reorg", "--depth", "1");
  await sendEdgeCases();
  process.kill(Number(readFileSync(`${dir}/run/builder-0.pid`, "utf8")));
  await recordAnswers(exported);
} finally {
  up.kill();
  await once(up, "exit");
}
const kept = ["answers.json", "archive", "cluster.json", "config.toml", "data", "export", "genesis.json", "history", "population.json"];
execFileSync("tar", ["-c", "-I", "zstd -19 --long", "--owner=0", "--group=0", "-f", out, "-C", dir, ...kept]);
rmSync(dir, { recursive: true });
