// The contracts that tools expect at fixed addresses. `--keyless` needs FLOTILLA_BINARY.
// @ts-check

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { promisify } from "node:util";
import { concat, getContractAddress, keccak256, multicall3Abi, pad, parseAbi, recoverTransactionAddress, serializeTransaction, toHex, zeroAddress } from "viem";
import { Counter, FAUCET, calldata, newCounter, newUser } from "./support.mjs";

const { FLOTILLA_BINARY: binary = "" } = process.env;
const MULTICALL = "0xcA11bde05977b3631167028862bE2a173976CA11";
const REGISTRY = "0x1820a4B7618BdE71Dce8cdc73aAB6C95905faD24";
const SAFE_FACTORY = "0x914d7Fec6aaC8cd542e72Bca78B30650d45643d7";
const { client, address: user } = await newUser(3);

test("viem's multicall works at Multicall3's address", async () => {
  const counter = { address: await newCounter(3), abi: Counter.abi };
  const contracts = [5n, 13n, 7n].map((amount) => ({ ...counter, functionName: "add", args: [amount] }));
  const balance = { address: MULTICALL, abi: multicall3Abi, functionName: "getEthBalance", args: [user] };
  const results = await client.multicall({ multicallAddress: MULTICALL, contracts: [...contracts, /** @type {any} */ (balance)] });
  assert.deepEqual(results.map(({ result }) => result), [5n, undefined, 12n, await client.getBalance({ address: user })]);

  const abi = parseAbi(["function aggregate3Value((address, bool, uint256, bytes)[]) payable"]);
  /** @param {bigint} amount @param {bigint} value */
  const pay = (amount, value) =>
    client.writeContractSync({ address: MULTICALL, abi, functionName: "aggregate3Value", args: [[[counter.address, false, 3n, calldata("add", amount)]]], value });
  await assert.rejects(pay(13n, 3n), /call failed/);
  await assert.rejects(pay(1n, 4n), /value mismatch/);
  await pay(1n, 3n);
  assert.equal(await client.getBalance(counter), 3n);
});

test("ERC-1820's registry keeps implementers for an account's manager", async () => {
  const abi = parseAbi([
    "function setInterfaceImplementer(address, bytes32, address)",
    "function getInterfaceImplementer(address, bytes32) view returns (address)",
    "function setManager(address, address)",
  ]);
  const [registry, id] = [/** @type {const} */ ({ address: REGISTRY, abi }), keccak256(toHex("ERC777TokensRecipient"))];
  /** @param {import("viem").Hex} implementer */
  const set = (implementer) => client.writeContractSync({ ...registry, functionName: "setInterfaceImplementer", args: [zeroAddress, id, implementer] });
  /** @param {import("viem").Hex} of */
  const get = (of) => client.readContract({ ...registry, functionName: "getInterfaceImplementer", args: [user, of] });
  await assert.rejects(set(MULTICALL), /revert/);
  await set(user);
  assert.deepEqual([await get(id), await get(pad("0x01ffc9a7", { dir: "right" }))], [user, zeroAddress]);
  await client.writeContractSync({ ...registry, functionName: "setManager", args: [user, FAUCET.address] });
  await assert.rejects(set(zeroAddress), /Not the manager/);
});

test("Safe's factory deploys by CREATE2", async () => {
  const [salt, { bytecode, abi }] = [toHex(randomBytes(32)), Counter];
  await client.sendTransactionSync({ to: SAFE_FACTORY, data: concat([salt, bytecode]) });
  const address = getContractAddress({ opcode: "CREATE2", from: SAFE_FACTORY, salt, bytecode });
  assert.equal(await client.readContract({ address, abi, functionName: "count" }), 0n);
});

test("`--keyless` runs a creation with no chain id on every chain of a new genesis", { skip: !binary && "no binary was given" }, async (t) => {
  const dir = await mkdtemp(`${tmpdir()}/keyless-`);
  t.after(() => rm(dir, { recursive: true }));
  // sstore(0, chainid); return one zero byte
  const fields = /** @type {const} */ ({ type: "legacy", nonce: 0, gas: 100_000n, gasPrice: 10n ** 11n, data: "0x465f5560015ff3" });
  const serializedTransaction = serializeTransaction(fields, { v: 27n, r: `0x${"22".repeat(32)}`, s: `0x${"22".repeat(32)}` });
  await writeFile(`${dir}/creation`, `${serializedTransaction}\n`);
  const machines = [1, 2, 3].map((n) => `[[machine]]\nhost = "127.0.0.${n}"\ncores = 4\nmemory_gib = 16\n`);
  await writeFile(`${dir}/machines.toml`, machines.join(""));
  const flags = ["--dir", `${dir}/cluster`, `${dir}/machines.toml`, "--chains", "2", "--chain-id-base", "4200", "--keyless", `${dir}/creation`];
  await promisify(execFile)(binary, ["plan", "--no-archive", ...flags]);

  const address = getContractAddress({ from: await recoverTransactionAddress({ serializedTransaction }), nonce: 0n });
  const genesis = JSON.parse(await readFile(`${dir}/cluster/genesis.json`, "utf8"));
  for (const chain of [1, 2]) {
    const { code, storage } = genesis.chainAlloc[chain][address.toLowerCase()];
    assert.deepEqual([code, storage], ["0x00", { "0x0": toHex(4200 + chain) }]);
  }
});
