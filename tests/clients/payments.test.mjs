// `flotilla_getPaymentsAfter` on a history server and a follower, against traces, logs and balances.
// @ts-check

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { toEventSelector, toHex } from "viem";
import { COIN_LOGGER, balances, call, chainIds, declaring, deploy, leg, send, system } from "./contracts.mjs";
import { FAUCET, GATEWAY, ask, compileFile, connect, eventually } from "./support.mjs";
import { follow, scratch, start } from "./tools/follower.mjs";
import { skip } from "./tools/operator.mjs";

/** @import { Hex } from "viem" */
/** @typedef {{ chainId: Hex, blockNumber: Hex, transactionHash: Hex, index: Hex, token: Hex | null, from: Hex, to: Hex, value: Hex }} Payment */
/** @typedef {{ type: string, chainId: Hex, from: Hex, to: Hex, value?: Hex, error?: string, calls?: Call[] }} Call */

const [METHOD, CHAINS, TRANSFER] = ["flotilla_getPaymentsAfter", [1, 2, 3], toEventSelector("Transfer(address,address,uint256)")];
const PAYEES = [0, 1, 2, 3].map((number) => toHex(0xfee000 + number, { size: 20 }));

/** @param {string} url @param {string} method @param {unknown[]} params */
async function answer(url, method, ...params) {
  const { result, error } = await ask(url, method, ...params);
  assert.equal(error, undefined);
  return result;
}

/** Each page comes from the next of these nodes. @param {string[]} urls @param {{ fromBlock?: Hex, toBlock: Hex, to?: Hex[], token?: string }} filter */
async function readAll(urls, filter) {
  /** @type {Payment[]} */
  const payments = [];
  for (let [cursor, page] = [null, 0]; ; page++) {
    const reply = await answer(urls[page % urls.length], METHOD, filter, cursor);
    payments.push(...reply.payments);
    if (BigInt(reply.nextBlock) > BigInt(filter.toBlock)) return payments;
    cursor = reply.cursor;
  }
}

/** @param {Call} call @returns {Call[]} */
const standing = (call) => (call.error ? [] : [call, ...(call.calls ?? []).flatMap(standing)]);

/** @param {string} url of one chain @param {Hex} blockNumber @returns {Promise<Payment[]>} */
async function traced(url, blockNumber) {
  /** @type {[Hex, { txHash: Hex, result: Call }[], { transactionHash: Hex, address: Hex, topics: Hex[], data: Hex }[]]} */
  const [chainId, traces, logs] = await Promise.all([
    answer(url, "eth_chainId"),
    answer(url, "debug_traceBlockByNumber", blockNumber, { tracer: "callTracer" }),
    answer(url, "eth_getLogs", { fromBlock: blockNumber, toBlock: blockNumber, topics: [TRANSFER] }),
  ]);
  const address = (/** @type {Hex} */ topic) => /** @type {Hex} */ (`0x${topic.slice(26)}`);
  return traces.flatMap(({ txHash, result }) => {
    const coin = standing(result).filter(({ type }) => type !== "DELEGATECALL").map(({ from, to, value = "0x0" }) => ({ token: null, from, to, value }));
    const own = logs.filter((log) => log.transactionHash === txHash && log.address !== COIN_LOGGER);
    const tokens = own.map(({ address: token, topics, data }) => ({ token, from: address(topics[1]), to: address(topics[2]), value: toHex(BigInt(data)) }));
    const moves = [...coin, ...tokens].filter(({ from, to, value }) => from !== to && BigInt(value));
    return moves.map((move, index) => ({ chainId, blockNumber, transactionHash: txHash, index: toHex(index), ...move }));
  });
}

test("final payments", { skip }, async (t) => {
  const [dir, exports, index] = [process.env.FLOTILLA_DIR ?? "", ...["public", "index"].map((name) => `file://${join(scratch, name)}`)];
  await start(t, "publish", "--dir", dir, "--to", exports);
  await start(t, "index", "--exports", exports, "--to", index);
  const { base: server } = await start(t, "history", "--archive", `file://${join(dir, "archive")}`, "--index", index, "--port", "0");
  let follower = await follow(t, "payments");
  /** @param {Hex} number */
  const served = (number) => Promise.all([server, follower.base].map((base) => eventually(async () => (await ask(`${base}/chain/1`, "eth_getBlockByNumber", number, false)).result)));

  const juggler = await deploy(CHAINS, compileFile("payments/Juggler.sol").Juggler, [...chainIds(1), 3n]);
  await send(1, call(system, "run", CHAINS.map((chain) => leg(chain, { to: juggler.address, value: 10n ** 9n }))));
  /** @param {number} chain */
  async function play(chain) {
    const receipts = [];
    for (let seed = 100 * chain; seed < 100 * chain + 16; seed++) {
      const request = { ...call(juggler, "play", seed, 3), value: BigInt(seed % 3), accessList: declaring(...CHAINS), gas: 15_000_000n };
      receipts.push(await connect(chain, FAUCET).sendTransactionSync({ ...request, throwOnReceiptRevert: false }));
    }
    return receipts;
  }
  const receipts = (await Promise.all(CHAINS.map(play))).flat();
  const last = Math.max(...receipts.map(({ blockNumber }) => Number(blockNumber)));
  const toBlock = toHex(last);
  await served(toBlock);
  const all = await readAll([`${server}/any`], { toBlock });

  await t.test("are those that traces and logs show, and add up to the balances", async () => {
    assert.ok(receipts.some(({ status }) => status === "reverted") && all.length > 200 && all.some(({ token }) => token));
    const expected = [];
    for (let block = 1; block <= last; block++) {
      expected.push(...(await Promise.all([...CHAINS, 4].map((chain) => traced(`${follower.base}/chain/${chain}`, toHex(block))))).flat());
    }
    assert.deepEqual(all, expected);
    for (const payee of PAYEES) {
      const paid = await Promise.all(CHAINS.map((chain) => readAll([`${server}/chain/${chain}`], { toBlock, to: [payee], token: "coin" })));
      assert.deepEqual(paid.map((payments) => payments.reduce((sum, { value }) => sum + BigInt(value), 0n)), await balances(CHAINS, payee));
    }
  });

  await t.test("are the same on a follower, which replays them again after a restart", async () => {
    assert.deepEqual(await readAll([`${follower.base}/any`], { toBlock }), all);
    await follower.kill();
    follower = await follow(t, "payments");
    assert.deepEqual(await readAll([`${follower.base}/any`], { toBlock }), all);
  });

  await t.test("leave out coin that is burnt with its payee", async () => {
    const block = toHex((await send(1, call(juggler, "burn", PAYEES[0]))).blockNumber);
    await served(block);
    assert.deepEqual((await readAll([`${server}/any`], { fromBlock: block, toBlock: block })).map(({ value }) => value), ["0x1", "0x1"]);
  });

  await t.test("come once each across pages that end inside a block, from one node and then the other", async () => {
    /** @type {Hex[]} */
    const blocks = [];
    for (let round = 0; round < 3; round++) blocks.push(toHex((await send(2, call(juggler, "spray", 4000))).blockNumber));
    await served(blocks[2]);
    const values = (await readAll([`${server}/any`, `${follower.base}/any`], { fromBlock: blocks[0], toBlock: blocks[2] })).map(({ value }) => Number(value));
    assert.deepEqual(values, Array.from({ length: 12_000 }, (_, place) => (place % 4000) + 1));
  });

  await t.test("are refused for a doubtful filter or cursor, and by a gateway", async () => {
    const { cursor } = await answer(`${server}/chain/1`, METHOD, { toBlock });
    for (const params of [[{ to: [] }], [{ address: PAYEES[0] }], [{ token: "ether" }], [{ fromBlock: "0x2", toBlock: "0x1" }], [{}, cursor], [{}, "0x01"], []]) {
      assert.equal((await ask(`${server}/any`, METHOD, ...params)).error?.code, -32602, JSON.stringify(params));
    }
    assert.match((await ask(`${GATEWAY}/any`, METHOD, {})).error?.message ?? "", /flotilla history/);
  });

  await t.test("come with a follower's blocks, receipts and logs, and nothing that the server lacks is called absent", async () => {
    const [{ blockNumber, transactionHash }, url] = [receipts[3], `${server}/chain/1`];
    for (const [method, ...params] of [["eth_getBlockByNumber", toHex(blockNumber), true], ["eth_getBlockReceipts", toHex(blockNumber)], ["eth_getLogs", { fromBlock: "0x0", toBlock }]]) {
      assert.deepEqual(await answer(url, `${method}`, ...params), await answer(`${follower.base}/chain/1`, `${method}`, ...params));
    }
    assert.equal((await answer(url, "eth_getTransactionReceipt", transactionHash)).blockNumber, toHex(blockNumber));
    assert.match((await ask(url, "eth_getBalance", PAYEES[0], toBlock)).error?.message ?? "", /has no state/);
  });
});
