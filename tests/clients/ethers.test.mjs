// @ts-check

import assert from "node:assert/strict";
import { test } from "node:test";
import { Contract, ContractFactory, JsonRpcProvider, Wallet, WebSocketProvider, keccak256, parseEther } from "ethers";
import { Counter, FAUCET, SYSTEM, chainId, eventually, httpUrl, newCounter, newUser, rpc, reached, socketUrl } from "./support.mjs";

const abi = /** @type {any} */ (Counter.abi);

/** Receipts come sooner than ethers' 250 ms cache of the nonce expires, so that cache is off. @param {number} chain */
const provider = (chain) => new JsonRpcProvider(httpUrl(chain), undefined, { cacheTimeout: -1, pollingInterval: 100 });

test("ethers deploys, sends, waits, reads, filters and subscribes", async (t) => {
  const [polling, live] = [provider(2), new WebSocketProvider(socketUrl(2))];
  t.after(() => Promise.all([polling.destroy(), live.destroy()]));
  const deployed = await new ContractFactory(abi, Counter.bytecode, new Wallet((await newUser(2)).key, polling)).deploy();
  const counter = /** @type {Contract} */ (await deployed.waitForDeployment());
  /** @type {bigint[]} */
  const heard = [];
  for (const through of [polling, live]) {
    await new Contract(counter.target, abi, through).on("Added", (_by, amount) => heard.push(amount));
  }
  await reached("latest", BigInt(await live.getBlockNumber()) + 1n);

  const receipt = await (await counter.add(7)).wait();

  assert.deepEqual([receipt.status, await counter.count()], [1, 7n]);
  await eventually(() => heard.length === 2);
  assert.deepEqual(heard, [7n, 7n]);
  assert.equal((await counter.queryFilter("Added", receipt.blockNumber))[0].transactionHash, receipt.hash);
  const block = await polling.getBlock(receipt.blockHash, true);
  assert.equal(block?.getPrefetchedTransaction(receipt.index).hash, receipt.hash);
});

test("ethers recognises each error", async (t) => {
  const node = provider(2);
  t.after(() => node.destroy());
  const wallet = new Wallet((await newUser(2)).key, node);
  const counter = new Contract(await newCounter(2), abi, wallet);
  const to = FAUCET.address;
  await (await wallet.sendTransaction({ to })).wait();

  await assert.rejects(counter.add(13), { code: "CALL_EXCEPTION", reason: "unlucky" });
  await assert.rejects(wallet.sendTransaction({ to, nonce: 0, value: 1 }), { code: "NONCE_EXPIRED" });
  await assert.rejects(wallet.sendTransaction({ to, value: parseEther("2") }), { code: "INSUFFICIENT_FUNDS" });
  await assert.rejects(wallet.sendTransaction({ to, value: parseEther("2"), gasLimit: 21_000 }), { code: "INSUFFICIENT_FUNDS" });
  const early = await wallet.signTransaction(await wallet.populateTransaction({ to, nonce: 5 }));
  const refused = assert.rejects(rpc(2, "eth_sendRawTransaction", early), /nonce too high/);
  await eventually(() => rpc(2, "eth_getRawTransactionByHash", keccak256(early)));
  await assert.rejects(wallet.sendTransaction({ to, nonce: 5, value: 1 }), { code: "REPLACEMENT_UNDERPRICED" });
  await refused;
});

test("ethers reads a transaction on a chain that is not its home", async (t) => {
  const [home, away] = [provider(2), provider(3)];
  t.after(() => [home.destroy(), away.destroy()]);
  const [near, far] = [await newCounter(2), await newCounter(3)];
  const counter = new Contract(near, abi, new Wallet((await newUser(2)).key, home));
  const accessList = [{ address: SYSTEM, storageKeys: [`0x${chainId(3).toString(16).padStart(64, "0")}`] }];

  const { hash } = await (await counter.addBoth(chainId(3), far, 1, 2, { accessList })).wait();

  const guest = (await away.getTransaction(hash)) ?? assert.fail();
  assert.deepEqual([guest.from.toLowerCase(), guest.to?.toLowerCase(), guest.nonce], [SYSTEM, far, 0]);
  assert.equal((await guest.wait())?.logs.length, 2);
});
