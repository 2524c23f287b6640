// web3.py, the package, feeds and the status page, where each once failed. Slots last a minute, so blocks stay open.
// @ts-check

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { createWalletClient, fallback, http, pad } from "viem";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "3", "--slot-ms", "60000");
const { createSender } = await import(join(import.meta.dirname, "../../sdk/src/index.mjs"));
const { call, declaring, leg, system } = await import("./contracts.mjs");
const { FAUCET, GATEWAY, SYSTEM, connect, newUser, rpc, socketUrl } = await import("./support.mjs");
const { openSocket } = await import("./socket.mjs");
const { paused, skip, urlAt } = await import("./tools/operator.mjs");
const { open, skip: noBrowser } = await import("./tools/status-page.mjs");

/** @import { Hex } from "viem" */

const run = promisify(execFile);
const PAYEE = pad("0xbee", { size: 20 });
const SENDER = { chainIds: [], gas: 21_000n, expiresInMs: 300_000 };

/** A contract with this code, of up to 32 bytes. @param {number} chain @param {string} code */
async function deployed(chain, code) {
  const data = /** @type {Hex} */ (`0x7f${code.padEnd(64, "0")}5f5260205ff3`);
  return (await connect(chain, FAUCET).sendTransactionSync({ data })).contractAddress ?? assert.fail("it was not deployed");
}

/** A transport that tells of each send. @param {string} url @param {() => void} onSend */
const watched = (url, onSend, options = {}) =>
  http(url, { ...options, onFetchRequest: (_, { body }) => void (`${body}`.includes("eth_sendRawTransaction") && onSend()) });

if (!skip) {
  test("web3.py reads the feed of executed receipts", async () => {
    const script = `
import asyncio, sys, web3
async def first_event():
    async with web3.AsyncWeb3(web3.WebSocketProvider(sys.argv[1])) as client:
        await client.eth.subscribe("flotilla_executedReceipts", {"arrays": True})
        await client.provider.make_request("eth_sendRawTransactionSync", [sys.argv[2]])
        print((await anext(aiter(client.socket.process_subscriptions())))["result"][0]["status"])
asyncio.run(first_event())`;
    const args = ["-c", script, socketUrl(1), await (await newUser(1)).sign(0)];
    assert.equal((await run(join(import.meta.dirname, ".venv/bin/python"), args, { timeout: 120_000 })).stdout, "0x1\n");
  });

  test("a feed of receipts takes its filter as Go's client spells it", async (t) => {
    const socket = await openSocket(socketUrl(1));
    t.after(socket.close);
    const refusalOf = async (/** @type {string} */ field) => (await socket.ask("eth_subscribe", "transactionReceipts", { [field]: [pad("0x1")] })).error;
    assert.equal(await refusalOf("transactionHashes"), undefined);
    assert.equal(await refusalOf("TransactionHashes"), undefined);
  });

  test("a sender's call has the same gas with a new key and with a used one", async () => {
    // It logs, which 21,000 gas does not cover.
    const [to, { client }] = [await deployed(1, "5f5fa0"), await newUser(1)];
    const newSender = () => createSender(client, { ...SENDER, throwOnRevert: false, firstKey: 5n });
    const sender = newSender();
    const [first, second] = [await sender.send({ to, value: 1n }), await sender.send({ to, value: 1n })];
    const third = await newSender().send({ to, value: 1n });
    assert.deepEqual([first, second, third].map(({ status }) => status), Array(3).fill("reverted"));
  });

  test("a sender's next call does not begin at the gateway that has just hung", async () => {
    const { account, client } = await newUser(1);
    /** @type {string[]} */
    const tried = [];
    const members = [watched(urlAt(1, 1), () => tried.push("hung"), { timeout: 200 }), watched(urlAt(0, 1), () => tried.push("well"), { timeout: 60_000 })];
    const sender = createSender(createWalletClient({ account, chain: client.chain, transport: fallback(members) }), SENDER);
    await paused("gateway-1", async () => {
      await sender.send({ to: PAYEE, value: 1n });
      tried.length = 0;
      await sender.send({ to: PAYEE, value: 1n });
    });
    assert.ok(tried.includes("well"));
    assert.equal(tried[0], "well", "it began at the hung one again");
  });

  if (!noBrowser) {
    test("the status page names an invalid opcode that is two crossings deep", async (t) => {
      const invalid = await deployed(3, "fe");
      // It passes its input on to the system contract, and reverts.
      const relay = await deployed(2, `365f5f375f5f365f5f61${SYSTEM.slice(-4)}5af15f5ffd`);
      const far = leg(3, { to: invalid, data: "0x01" });
      const legs = [leg(2, { to: relay, data: call(system, "callOn", far.chainId, far.to, far.data).data })];
      const raw = await (await newUser(1)).sign(0, { ...call(system, "run", legs), accessList: declaring(2, 3) });
      const { transactionHash } = await rpc(1, "eth_sendRawTransactionSync", raw);
      assert.match(JSON.stringify(await rpc(1, "debug_traceTransaction", transactionHash, { tracer: "callTracer" })), /invalid opcode/);
      const { page, follow } = await open(t, GATEWAY);
      await follow(transactionHash);
      const result = `${await page.getByRole("row", { name: /^chain 2 → 3/ }).getByRole("cell").last().textContent()}`;
      assert.match(result, /^failed/);
      assert.match(result, /invalid opcode/, result);
      await page.setViewportSize({ width: 360, height: 700 });
      const cell = await page.getByRole("row", { name: /^chain 2 → 3/ }).getByRole("cell").last().boundingBox();
      assert.ok(cell && cell.width > 150, `on a phone the reason has ${cell?.width} px`);
    });
  }
}
