// Coins that are paid across chains, as an exchange's indexer sees them.
// @ts-check

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { hexToBytes, keccak256, parseAbiItem, toHex } from "viem";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "64", "--slot-ms", "400");
const { COIN_LOGGER, balances, call, chainIds, declaring, deploy, leg, read, send, system } = await import("./contracts.mjs");
const { FAUCET, compileFile, connect, eventually, httpUrl, ask, newUser, reached, rpc } = await import("./support.mjs");
const { startPonder } = await import("./tools/ponder.mjs");

/** @import { Hex } from "viem" */

const event = parseAbiItem("event Transfer(address indexed from, address indexed to, uint256 amount)");
const ids = await Promise.all(Array.from({ length: 64 }, (_, index) => ask(httpUrl(index + 1), "eth_chainId").then(({ result }) => result, () => undefined)));
/** All 64, unless the tests were given a smaller cluster. */
const CHAINS = ids.filter(Boolean).map((_, index) => index + 1);

/** A new user is paid on every chain in one `run`, and pays someone else on every chain in another. A third fails at its last leg. */
async function payEverywhere() {
  const [user, payee] = [await newUser(1), toHex(randomBytes(20))];
  const funding = await send(1, call(system, "run", CHAINS.map((chain) => leg(chain, { to: user.address, value: 1000n }))));
  const legs = CHAINS.map((chain) => leg(chain, { to: payee, value: BigInt(chain) }));
  const paid = await user.client.sendTransactionSync(call(system, "run", legs));
  const overdrawn = call(system, "run", [...legs, leg(2, { to: payee, value: 1000n })]);
  const failed = await user.client.sendTransactionSync({ ...overdrawn, gas: 3_000_000n, throwOnReceiptRevert: false });
  assert.deepEqual([paid.status, failed.status], ["success", "reverted"]);
  return { user, payee, funding, paid };
}

/** A balance, worked out from coin logs, transactions and fees alone. @param {number} chain @param {Hex} owner @param {bigint} fromBlock @param {bigint} toBlock */
async function reconcile(chain, owner, fromBlock, toBlock) {
  const client = connect(chain, FAUCET);
  /** @param {Hex | null} address */
  const ifOwner = (address) => (address?.toLowerCase() === owner.toLowerCase() ? 1n : 0n);
  const logs = await client.getLogs({ address: COIN_LOGGER, event, strict: true, fromBlock, toBlock });
  let balance = logs.reduce((sum, { args }) => sum + (ifOwner(args.to) - ifOwner(args.from)) * args.amount, 0n);
  for (let blockNumber = fromBlock; blockNumber <= toBlock; blockNumber++) {
    for (const { hash, from, to, value } of (await client.getBlock({ blockNumber, includeTransactions: true })).transactions) {
      const { status, gasUsed, effectiveGasPrice } = await client.getTransactionReceipt({ hash });
      balance += (status === "success" ? (ifOwner(to) - ifOwner(from)) * value : 0n) - ifOwner(from) * gasUsed * effectiveGasPrice;
    }
  }
  return balance;
}

/** @param {Hex} bloom @param {Hex} item */
function isInBloom(bloom, item) {
  const hash = Buffer.from(hexToBytes(keccak256(item)));
  return [0, 2, 4].every((at) => (BigInt(bloom) >> BigInt(hash.readUInt16BE(at) % 2048)) & 1n);
}

test("logs, transactions and fees reconcile every balance after 64 payments in one run", async () => {
  const first = BigInt(await rpc(1, "eth_blockNumber"));
  const { user, payee, paid } = await payEverywhere();
  const { blockNumber: last } = await user.client.sendTransactionSync({ ...call(system, "callOn", ...chainIds(2), payee, "0x"), value: 500n, accessList: declaring(2) });
  await reached("finalized", last);

  assert.deepEqual(await balances(CHAINS, payee), CHAINS.map((chain) => BigInt(chain === 2 ? 502 : chain)));
  for (const owner of [user.address, payee]) {
    assert.deepEqual(await Promise.all(CHAINS.map((chain) => reconcile(chain, owner, first, last))), await balances(CHAINS, owner));
  }
  for (const chain of CHAINS) {
    const { logs: [log, ...others], logsBloom, blockHash } = await rpc(chain, "eth_getTransactionReceipt", paid.transactionHash);
    const blooms = [logsBloom, (await rpc(chain, "eth_getBlockByHash", blockHash, false)).logsBloom];
    assert.ok(others.length === 0 && [log.address, ...log.topics].every((item) => blooms.every((bloom) => isInBloom(bloom, item))));
  }
  const { calls } = await rpc(1, "debug_traceTransaction", paid.transactionHash, { tracer: "callTracer", tracerConfig: { withLog: true } });
  assert.deepEqual(calls.map((/** @type {any} */ { logs: [log] }) => [log.address, Number(log.data)]), CHAINS.map((chain) => [COIN_LOGGER, chain]));
});

test("Ponder sees each of 64 payments in one run, with its amount", async (t) => {
  const { user, payee, funding, paid } = await payEverywhere();
  const chains = Object.fromEntries(CHAINS.map((chain) => [`chain${chain}`, { id: Number(ids[chain - 1]), rpc: httpUrl(chain) }]));
  // Ponder cannot follow 160 blocks a second on a busy machine, so it is given a range that it counts as final.
  await reached("latest", paid.blockNumber + 31n);
  const range = { START_BLOCK: `${funding.blockNumber}`, END_BLOCK: `${paid.blockNumber}` };
  const { rows } = await startPonder(t, "ponder-deposits", { CHAINS: JSON.stringify(chains), PAYEE: payee, ...range });

  const seen = await eventually(async () => rows().then((all) => (all.length >= CHAINS.length ? all : undefined)));
  assert.deepEqual(seen.map(({ chainId, from, amount }) => [chainId, from, amount]), CHAINS.map((chain) => [Number(ids[chain - 1]), user.address.toLowerCase(), chain]));
});

test("coins sent to a proxy before it is opened reach its target, and whoever forwards them is not their payer", async () => {
  const [till, alice, [far]] = [await deploy([2], compileFile("forge/Puppet.sol").Till), await newUser(1), chainIds(2)];
  const proxy = await read(1, system, "proxyOf", far, till.address);
  await alice.client.sendTransactionSync({ to: proxy, value: 5n });
  await send(1, call(system, "open", far, till.address));

  const { transactionHash } = await send(1, { to: proxy, accessList: declaring(2) });

  assert.deepEqual([await balances([1], proxy), await balances([2], till.address), BigInt(await read(2, till, "seen"))], [[0n], [5n], 0n]);
  const { logs } = await rpc(2, "eth_getTransactionReceipt", transactionHash);
  assert.deepEqual(logs.map((/** @type {any} */ { topics: [, from, to], data }) => [from, to, data].map(BigInt)), [[proxy, till.address, 5].map(BigInt)]);
  assert.equal((await rpc(1, "flotilla_getJournal", transactionHash))[0].sweep, true);
});
