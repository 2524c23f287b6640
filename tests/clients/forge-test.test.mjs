// Checks contracts/testing against the real machine: a cluster runs a scenario, and `forge test` must get the same results.
// @ts-check

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { cpSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { promisify } from "node:util";
import { concat, encodeAbiParameters, encodeDeployData, getContractAddress, hexToBytes, maxUint256, parseAbiParameters, toHex, zeroAddress, zeroHash } from "viem";
import { COIN_LOGGER, balances, call, chainIds, declaring, leg, packaged, read, send, system, twin } from "./contracts.mjs";
import { binary } from "./foundry.mjs";
import { ask, compileFile, connect, httpUrl, newUser, rpc } from "./support.mjs";

/** @import { Hex } from "viem" */
/** @import { Call, Contract } from "./contracts.mjs" */
/** @import { Artifact } from "./support.mjs" */
/** @typedef {Awaited<ReturnType<typeof newUser>>} User */

const CHAINS = [1, 2, 3];
const [ONE, TWO, THREE, FOUR] = chainIds(1, 2, 3, 4);
const KIND = { call: 0, create: 1, twin: 2, balance: 3, coinLogs: 4 };
const STEPS = parseAbiParameters(
  "(uint8 kind, uint256 chainId, uint256[] declared, address from, uint64 nonce, address to, uint256 value, bytes data, bool success, bytes output)[]",
);

/** What the cluster did, as `Replay.t.sol` reads it. @type {any[]} */
const steps = [];
/** One for each chain, so that no two contracts share an address by accident. @type {Record<number, User>} */
const users = { 1: await newUser(1), 2: await newUser(2), 3: await newUser(3) };

/** @param {number} kind @param {number} chain @param {object} fields */
const record = (kind, chain, fields) =>
  steps.push({ kind, chainId: chainIds(chain)[0], declared: [], from: users[chain].address, nonce: 0, to: zeroAddress, value: 0n, data: "0x", success: true, ...fields });

/** @param {number} chain @param {Artifact} artifact @param {unknown[]} args @returns {Promise<Contract>} */
async function create(chain, { abi, bytecode }, args = [], value = 0n) {
  const data = encodeDeployData({ abi, bytecode, args });
  const nonce = await users[chain].client.getTransactionCount(users[chain]);
  const address = (await users[chain].client.sendTransactionSync({ data, value })).contractAddress ?? assert.fail();
  record(KIND.create, chain, { nonce, data, value, output: address });
  return { abi, address };
}

/** @param {number[]} chains @param {Artifact} artifact @param {unknown[]} args */
async function createTwins(chains, { abi, bytecode }, args = []) {
  // Bytes after the arguments give each run its own address.
  const data = concat([encodeDeployData({ abi, bytecode, args }), toHex(randomBytes(32))]);
  const contract = twin({ abi, bytecode: data }, [], zeroHash);
  for (const chain of chains) {
    await send(chain, contract.creation);
    record(KIND.twin, chain, { data, output: contract.address });
  }
  return contract;
}

/**
 * Gives whether it succeeded. Foundry has one list of logs, reverted ones included. So `comparesLogs` needs payments that all last, in the order of their chains.
 * @param {number} chain @param {Call} request @param {number[]} declared
 */
async function transact(chain, { to, data = "0x", value = 0n }, declared = [], comparesLogs = false) {
  const { address: from, account } = users[chain];
  const request = { to, data, accessList: declaring(...declared) };
  const { result, error } = await ask(httpUrl(chain), "eth_call", { ...request, from, value: toHex(value) }, "latest");
  const { status, transactionHash } = await connect(chain, account).sendTransactionSync({ ...request, value, gas: 2n ** 24n, throwOnReceiptRevert: false });
  assert.equal(status === "success", !error);
  record(KIND.call, chain, { to, data, value, declared: chainIds(...declared), success: !error, output: result ?? error?.data ?? "0x" });
  if (!error && comparesLogs) {
    const receipts = await Promise.all(CHAINS.map((on) => rpc(on, "eth_getTransactionReceipt", transactionHash)));
    const logs = receipts.flatMap((receipt) => receipt?.logs ?? []).filter(({ address }) => address === COIN_LOGGER);
    record(KIND.coinLogs, chain, { output: concat(["0x", ...logs.flatMap((log) => [...log.topics, log.data])]) });
  }
  return !error;
}

/** The stand-in has one balance for an address, which is its sum over the chains. @param {Contract[]} contracts */
async function compareBalances(...contracts) {
  for (const { address } of contracts) {
    const sum = (await balances(CHAINS, address)).reduce((a, b) => a + b);
    record(KIND.balance, 1, { to: address, output: toHex(sum, { size: 32 }) });
  }
}

async function flashLoan() {
  const { Lender, Opportunity, Borrower } = compileFile("../../examples/flash-loan/FlashLoan.sol");
  const [lender, opportunity] = [await create(2, Lender, [], 100_000n), await create(3, Opportunity, [], 1000n)];
  const borrower = await create(1, Borrower, [[TWO, lender.address], [THREE, opportunity.address]]);
  assert.ok(!(await transact(1, call(borrower, "trade", 100_000n, false), [2, 3])));
  assert.ok(!(await transact(1, call(borrower, "trade", 100_000n, true), [2])));
  await compareBalances(lender, opportunity, borrower);
  assert.ok(await transact(1, call(borrower, "trade", 100_000n, true), [2, 3]));
  await compareBalances(lender, opportunity, borrower);
}

async function token() {
  const [alice, bob] = [users[1].address, users[2].address];
  const omni = await createTwins(CHAINS, compileFile("../../examples/token/OmniToken.sol").OmniToken, [ONE, alice, 1000n]);
  /** @param {bigint} onward */
  const relay = (onward) => call(system, "run", [leg(1, call(omni, "transferTo", TWO, alice, 500n)), leg(2, call(omni, "transferTo", THREE, bob, onward))]);
  assert.ok(!(await transact(1, relay(501n), [3])));
  assert.ok(await transact(1, relay(200n), [3]));
  assert.ok(!(await transact(1, call(omni, "transferTo", FOUR, bob, 1n), [4])));
  assert.ok(!(await transact(2, call(omni, "arrive", ONE, bob, 1n))));
  assert.ok(!(await transact(1, call(system, "run", [leg(2, { to: omni.address })]))));
  // A standing declaration belongs to one signer on one home chain, until it is replaced.
  for (const standing of [[THREE], [TWO], []]) {
    assert.ok(await transact(1, call(system, "declare", standing)));
    assert.equal(await transact(1, call(omni, "transferTo", THREE, bob, 1n)), standing[0] === THREE);
    assert.ok(!(await transact(2, call(omni, "transferTo", THREE, bob, 0n))));
  }
  for (const chain of CHAINS) {
    for (const holder of [alice, bob]) await transact(chain, call(omni, "balanceOf", holder));
    assert.ok(await transact(chain, call(omni, "supplyOn", chainIds(...CHAINS)), CHAINS));
  }
}

async function swapSettleFee() {
  const { Desk, Settlement, FeeBox } = compileFile("../../examples/swap-settle-fee/SwapSettleFee.sol");
  /** @param {string} name @param {unknown[]} args */
  const uniswap = (name, ...args) => {
    const { abi, bytecode } = packaged(`@uniswap/${name}`);
    return create(1, { abi, bytecode: `0x${bytecode}` }, args);
  };
  const trader = users[1].address;
  const tokens = [await uniswap("v2-core/build/ERC20", 10n ** 9n), await uniswap("v2-core/build/ERC20", 10n ** 9n)];
  const path = tokens.map(({ address }) => address);
  const router = await uniswap("v2-periphery/build/UniswapV2Router02", (await uniswap("v2-core/build/UniswapV2Factory", trader)).address, trader);
  for (const each of tokens) await transact(1, call(each, "approve", router.address, maxUint256));
  await transact(1, call(router, "addLiquidity", ...path, 10n ** 6n, 10n ** 7n, 0n, 0n, trader, maxUint256));
  const nonce = BigInt(await users[1].client.getTransactionCount({ address: trader }));
  const settlement = await create(2, Settlement, [ONE, getContractAddress({ from: trader, nonce })]);
  const [desk, feeBox] = [await create(1, Desk, [router.address, path, TWO, settlement.address]), await create(3, FeeBox)];
  await transact(1, call(tokens[0], "approve", desk.address, maxUint256));
  await send(3, { to: trader, value: 10n ** 18n });

  const fee = await read(3, feeBox, "FEE");
  for (const value of [fee - 1n, fee]) {
    const legs = [leg(1, call(desk, "sell", 1000n, 0n)), leg(3, { ...call(feeBox, "pay"), value })];
    assert.equal(await transact(1, call(system, "run", legs), [2]), value === fee);
    await transact(2, call(settlement, "settled", trader));
    await compareBalances(feeBox);
  }
}

/** Coins wait at a proxy, and an empty call by a signer or by a leg sweeps them. */
async function waitingCoins() {
  for (const isDirect of [true, false]) {
    const till = await create(2, compileFile("forge/Puppet.sol").Till);
    const proxy = await read(1, system, "proxyOf", TWO, till.address);
    const sweep = isDirect ? { to: proxy } : call(system, "run", [leg(1, { to: proxy })]);
    assert.ok(await transact(1, { to: proxy, value: 5n }));
    assert.ok(!(await transact(1, call(system, "run", [leg(1, { to: proxy, data: "0x01" })]))));
    assert.ok(await transact(1, call(system, "open", TWO, till.address)));
    assert.ok(!(await transact(1, sweep)));
    for (const request of [sweep, sweep, call(system, "run", [leg(1, { to: proxy, value: 2n })])]) {
      assert.ok(await transact(1, request, [2], true));
      await transact(2, call(till, "seen"));
      await compareBalances(till, { abi: [], address: proxy });
    }
  }
}

/** Seeded trees of calls, with reverts, catches, static calls, proxies and value, on one contract with a copy on each chain. */
async function randomPrograms(count = 60) {
  const puppet = await createTwins(CHAINS, compileFile("forge/Puppet.sol").Puppet);
  let seed = Number(process.env.SEED ?? 1);
  /** @param {number} bound */
  const below = (bound) => (seed = (seed * 48_271) % 2_147_483_647) % bound;
  /** @type {Hex[]} */
  const proxies = await Promise.all(chainIds(...CHAINS).map((id) => read(4, system, "proxyOf", id, puppet.address)));
  for (const chain of CHAINS) await transact(chain, { to: puppet.address, value: 10_000n });

  /** @param {number} depth @returns {Hex} */
  const program = (depth) => call(puppet, "act", below(3), Array.from({ length: below(depth + 1) }, () => anyCall(depth - 1)), below(8) === 0).data;
  /** @param {number} depth */
  function anyCall(depth) {
    const [index, kind] = [below(3), below(13)];
    const id = chainIds(CHAINS[index])[0];
    const request =
      kind < 5 ? call(system, "callOn", id, puppet.address, program(depth))
      : kind < 7 ? call(system, "readOn", id, puppet.address, program(depth))
      : kind < 10 ? { to: proxies[index], data: program(depth) }
      : kind < 11 ? call(system, "open", id, puppet.address)
      : kind < 12 ? call(system, "callOn", id, [users[1].address, toHex(4, { size: 20 }), ...proxies][below(5)], below(4) ? "0x01" : "0x")
      : call(system, "callOn", 1n, puppet.address, "0x");
    return { ...request, value: kind < 5 ? below(3) : 0, isStatic: below(6) === 0, isCaught: below(4) > 0 };
  }

  let succeeded = 0;
  for (let i = 0; i < count; i++) {
    const acting = () => ({ to: puppet.address, data: program(3) });
    const request = below(3) ? acting() : call(system, "run", [leg(1 + below(3), acting()), leg(1 + below(3), acting())]);
    succeeded += Number(await transact(1 + below(3), request, CHAINS));
  }
  assert.ok(succeeded > count / 5 && succeeded < count);
  await compareBalances(puppet);
}

const project = mkdtempSync(join(tmpdir(), "flotilla-forge-"));
after(() => rmSync(project, { recursive: true }));
for (const path of ["contracts", "examples/token", "tests/clients/forge"]) {
  cpSync(join(import.meta.dirname, "../..", path), join(project, path), { recursive: true });
}
const settings = [
  "[profile.default]",
  `solc = ${JSON.stringify(join(import.meta.dirname, "solc.mjs"))}`,
  'offline = true\nsrc = "examples"\ntest = "tests"\ngas_limit = "max"',
  'remappings = ["@flotilla/sdk/contracts/=contracts/"]',
  'fs_permissions = [{ access = "read", path = "steps.bin" }]',
];
writeFileSync(join(project, "foundry.toml"), settings.join("\n"));

test("forge test crosses chains, with a cluster's results on the examples and on random programs", async () => {
  for (const scenario of [flashLoan, token, swapSettleFee, waitingCoins, randomPrograms]) await scenario();

  writeFileSync(join(project, "steps.bin"), hexToBytes(encodeAbiParameters(STEPS, [steps])));
  const { stdout } = await promisify(execFile)(binary("forge"), ["test"], { cwd: project }).catch((error) => assert.fail(error.stdout + error.stderr));
  assert.match(stdout, /13 tests passed, 0 failed/);
});
