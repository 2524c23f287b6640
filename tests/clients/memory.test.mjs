// A gateway counts memory before it takes it, and no client holds what others need while it waits.
// @ts-check

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { readFileSync, readdirSync, truncateSync } from "node:fs";
import { Agent, request } from "node:http";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { concat, keccak256, toFunctionSelector, toHex } from "viem";
import WebSocket from "ws";
import { known } from "./known.mjs";
import { useOwnCluster } from "./tools/cluster.mjs";

// A gateway reuses what earlier tests made it take, so those that allow it least come first.
await useOwnCluster("--chains", "2", "--gateways", "3", "--slot-ms", "500");
const { FAUCET, GATEWAY, SYSTEM, ask, chainId, connect, eventually, newUser, reached, rpc } = await import("./support.mjs");
const { paused, pidsOf, skip, urlAt, within } = await import("./tools/operator.mjs");

/** @param {number} count @param {string} method @param {unknown[]} params */
const calls = (count, method, params) => Array.from({ length: count }, (_, id) => ({ jsonrpc: "2.0", id, method, params }));

/** A socket, and the connection beneath it. @param {import("node:test").TestContext} t @param {number} gateway */
async function open(t, gateway) {
  const socket = new WebSocket(urlAt(gateway, 1).replace("http", "ws")).on("error", () => {});
  t.after(() => socket.terminate());
  const [[response]] = await Promise.all([once(socket, "upgrade"), once(socket, "open")]);
  return { socket, tcp: /** @type {import("node:net").Socket} */ (response.socket) };
}

/** @param {number} gateway @param {unknown} body @returns {Promise<any>} */
const postAlone = async (gateway, body) =>
  json((await once(request(urlAt(gateway, 1), { method: "POST", agent: new Agent() }).end(JSON.stringify(body)), "response"))[0]);

/** The clock ticks that gateway 0's threads of this name have used, and those of all. */
function ticks(name = "reads") {
  const tasks = `/proc/${pidsOf("gateway-0")[0]}/task`;
  const used = (/** @type {string} */ stat) => Number(stat.split(") ")[1].split(" ")[11]);
  const threads = readdirSync(tasks).flatMap((task) => {
    try {
      return [readFileSync(`${tasks}/${task}/stat`, "utf8")];
    } catch {
      return []; // It has just ended.
    }
  });
  return [threads.filter((stat) => stat.includes(`(${name})`)).reduce((sum, stat) => sum + used(stat), 0), used(readFileSync(`${tasks}/../stat`, "utf8"))];
}

test("the legs of a run may all name the same bytes", { skip }, async () => {
  const [legs, bytes] = [2_000, 62_000];
  const words = [32, legs, ...Array(legs).fill(32 * legs), chainId(2), 1, 0, 128, bytes].map((word) => toHex(word, { size: 32 }));
  const data = concat([toFunctionSelector("run((uint256,address,uint256,bytes)[])"), ...words, `0x${"01".repeat(bytes + 16)}`]);
  const raw = await (await newUser(1)).sign(0, { to: SYSTEM, data });
  await within(60, async () => assert.match((await ask(urlAt(1, 1), "eth_sendRawTransaction", raw)).error?.message ?? "", /gas/), 1);
});

test("pongs that are not read do not pile up", { skip }, async (t) => {
  const { socket, tcp } = await open(t, 1);
  socket.pause();
  const pings = Buffer.concat(Array(8_192).fill(Buffer.from([0x89, 0x80 | 125, ...Array(4 + 125).fill(0)])));
  await within(100, async () => {
    // Until 300 MiB have gone, or the gateway stops reading.
    for (let sent = 0; sent < 300 && (await Promise.race([new Promise((resolve) => tcp.write(pings, () => resolve(true))), sleep(2_000)])); ) sent++;
  }, 1);
});

test("a message counts from its header on", { skip }, async (t) => {
  const sockets = await Promise.all(Array.from({ length: 300 }, () => open(t, 1)));
  for (const { tcp } of sockets) tcp.write(Buffer.from([0x81, 0x80 | 127, 0, 0, 0, 0, 0, 0x50, 0, 0, 0, 0, 0, 0]));
  // 1 GiB has room for 204 messages of 5 MiB. Silence alone would close them after a minute.
  await Promise.race([eventually(() => sockets.filter(({ socket }) => socket.readyState === WebSocket.OPEN).length <= 204), sleep(30_000, null, { ref: false }).then(() => assert.fail("all are still open"))]);
});

test("a pending transaction is not copied for each call that waits to read it", { skip }, async () => {
  const user = await newUser(1);
  await within(500, async () => {
    for (const [nth, method] of ["debug_getRawTransaction", "eth_getRawTransactionByHash"].entries()) {
      const raw = await user.sign(5 + nth, { to: FAUCET.address, gas: 6_000_000n, data: `0x${"ab".repeat(120_000)}` });
      assert.equal((await ask(urlAt(1, 1), "eth_sendRawTransactionSync", raw, 100)).error?.code, 4);
      await eventually(async () => (await ask(urlAt(1, 1), method, keccak256(raw))).result);
      const replies = await postAlone(1, calls(6_000, method, [keccak256(raw)]));
      assert.ok(replies.some((/** @type {any} */ { result }) => result === raw));
    }
  }, 1);
});

test("resends of a transaction with large logs do not pile up in the full gateways", { skip }, async () => {
  // Logs 1,500,000 bytes.
  const { contractAddress: to } = await connect(1, FAUCET).sendTransactionSync({ data: "0x666216e3605fa0005f5260076019f3" });
  const raw = await (await newUser(1)).sign(0, { to, gas: 16_700_000n });
  const resend = (/** @type {string} */ method, /** @type {number} */ gateway) => Promise.all([0, 1].map(() => postAlone(gateway, calls(500, method, method.endsWith("Sync") ? [raw, null, { resend: true }] : [raw]))));
  assert.equal((await ask(urlAt(2, 1), "eth_sendRawTransactionSync", raw)).result.logs[0].data.length, 3_000_002);
  const resendAll = async () => {
    for (const gateway of [2, 0]) for (const { error } of (await resend("eth_sendRawTransaction", gateway)).flat()) assert.match(error.message, /already known/);
    assert.ok((await resend("eth_sendRawTransactionSync", 2)).flat().some(({ result }) => result?.transactionHash === keccak256(raw)));
  };
  await within(400, () => within(400, resendAll, 1), 0);
});

test("a large receipt that is asked for hundreds of times at once stays within the clients' memory", { skip }, async (t) => {
  const { contractAddress: to } = await connect(1, FAUCET).sendTransactionSync({ data: "0x6c5b5f5fa05a611388105f5700005f52600d6013f3" });
  const raw = await (await newUser(1)).sign(0, { to, gas: 16_000_000n });
  for (const gateway of [0, 2]) {
    const { result: receipt } = await ask(urlAt(gateway, 1), "eth_sendRawTransactionSync", raw, null, { resend: true });
    assert.ok(receipt.logs.length > 30_000);
    await within(1_024, async () => {
      const replies = await postAlone(gateway, calls(150, "eth_sendRawTransactionSync", [raw, null, { resend: true }]));
      const told = replies.filter((/** @type {any} */ { result, error }) => (result?.transactionHash ?? (error.code === 4 && error.data)) === keccak256(raw));
      assert.equal(told.length, 150);
      assert.ok(replies.some((/** @type {any} */ reply) => reply.result));

      const { socket } = await open(t, gateway);
      /** @type {string[]} */
      const answers = [];
      socket.on("message", (/** @type {Buffer} */ text) => answers.push(text.length > 1e7 ? "a receipt" : `${text}`));
      calls(100, "eth_getTransactionReceipt", [keccak256(raw)]).forEach((call) => socket.send(JSON.stringify(call)));
      await eventually(() => answers.length === 100);
      assert.deepEqual(new Set(answers), new Set(["a receipt"]));
    }, gateway);
  }
});

test("proofs that wait for finality take no turns from other reads", { skip }, async () => {
  await reached("finalized", 1n);
  const [proof] = calls(1, "flotilla_getProof", [FAUCET.address, ["10"], "safe"]);
  // With no seals, what is verified does not become final.
  const proofs = await paused("builder", async () => {
    const proofs = Array.from({ length: 64 }, () => postAlone(0, proof));
    for (let nth = 0; nth < 20; nth++) await sleep(50).then(() => rpc(1, "eth_blockNumber"));
    return proofs;
  });
  const keys = (await Promise.all(proofs)).flatMap(({ result }) => (result ? [Number(result.storage[0].key)] : []));
  assert.deepEqual(new Set(keys), new Set([16]), "a storage key is hex");
});

test("arguments count as what they take once they are parsed", { skip }, async () => {
  const blockStateCalls = [{ calls: Array(1_500_000).fill({}) }];
  await within(300, async () => assert.equal((await ask(urlAt(1, 1), "eth_simulateV1", { blockStateCalls })).error?.code, -32005), 1);
});

test("batches that there is no memory for are refused before they start, and their sends get neither a refusal nor code 4", { skip }, async () => {
  const { sign } = await newUser(1);
  const raw = await sign(1);
  // The send waits for an earlier nonce, and keeps its batch's room until the first batch has been answered.
  const batch = [...calls(1, "eth_sendRawTransactionSync", [raw, 30_000]), ...Array(9_997).fill({ method: "eth_chainId" }), { id: 1, method: "eth_chainId" }];
  // Each batch also has a send that the gateway has never seen.
  const unseen = await Promise.all(Array.from({ length: 60 }, (_, nth) => sign(3 + nth)));
  const posts = unseen.map((own) => postAlone(1, [...batch, { id: 2, method: "eth_sendRawTransactionSync", params: [own, 1] }]));
  await Promise.race(posts);
  await rpc(1, "eth_sendRawTransactionSync", await sign(0));
  const replies = await Promise.all(posts);
  const refused = replies.filter(([, read]) => read.error);
  assert.deepEqual(new Set(refused.map((errors) => errors.map((/** @type {any} */ { error }) => error.code).join(" "))), new Set(["-32011 -32005 -32011"]));
  assert.ok(refused.length < replies.length);
});

test("unfinished messages in fragments stay within the clients' memory", { skip }, async (t) => {
  const fragment = Buffer.concat([Buffer.from([0x01, 0x80 | 127, 0, 0, 0, 0, 0, 0x50, 0, 0, 0, 0, 0, 0]), Buffer.alloc(5 << 20, " ")]);
  await within(1_024, async () => {
    for (let nth = 0; nth < 250; nth++) {
      const { tcp } = await open(t, 1);
      await new Promise((resolve) => tcp.write(fragment, resolve));
    }
  }, 1);
});

test("reads by block and index are not decoded on the threads that serve sends", { skip }, async () => {
  const { contractAddress: to } = await connect(1, FAUCET).sendTransactionSync({ data: "0x6c5b5f5fa05a611388105f5700005f52600d6013f3" });
  const raw = await (await newUser(1)).sign(0, { to, gas: 16_000_000n });
  const { blockNumber, transactionIndex } = await rpc(1, "eth_sendRawTransactionSync", raw);
  await reached("latest", blockNumber);
  const before = ticks();
  const replies = await postAlone(0, calls(2_000, "eth_getTransactionByBlockNumberAndIndex", [blockNumber, transactionIndex]));
  assert.deepEqual(new Set(replies.map((/** @type {any} */ { result }) => result?.hash)), new Set([keccak256(raw)]));
  const [reads, all] = ticks().map((after, nth) => after - before[nth]);
  assert.ok(reads > all / 2, `${reads} of ${all} ticks`);
});

test("long batches of reads over HTTP do not run on the threads that serve sends", { skip }, async () => {
  const before = ticks("readers");
  for (let batch = 0; batch < 30; batch++) assert.ok((await postAlone(0, calls(10_000, "eth_getBalance", [FAUCET.address])))[0].result);
  const [readers, all] = ticks("readers").map((after, nth) => after - before[nth]);
  assert.ok(readers > all / 2, `${readers} of ${all} ticks`);
});

if (!skip) {
  known("N437", "reads on a socket that has sent do not run on the threads that serve sends", async (t) => {
    const { socket } = await open(t, 0);
    const reply = (/** @type {unknown} */ request) => (socket.send(JSON.stringify(request)), once(socket, "message"));
    await reply(calls(1, "eth_sendRawTransactionSync", [await (await newUser(1)).sign(0)]));
    const before = ticks("readers");
    for (let batch = 0; batch < 10; batch++) await reply(calls(10_000, "eth_getBalance", [FAUCET.address]));
    const [readers, all] = ticks("readers").map((after, nth) => after - before[nth]);
    assert.ok(readers > all / 2, `N437: ${readers} of ${all} ticks`);
  });
}

test("reads over HTTP stop when their client gives up", { skip }, async () => {
  // Each hashes until its gas is spent, so together they would go on for minutes.
  const to = `0x${"77".repeat(20)}`;
  const body = JSON.stringify(calls(5_000, "eth_call", [{ to }, "latest", { [to]: { code: "0x5b6180005f20505f56" } }]));
  await assert.rejects(fetch(urlAt(0, 1), { method: "POST", body, signal: AbortSignal.timeout(3_000) }), { name: "TimeoutError" });
  const left = Date.now();
  for (let last = -1; last !== (last = ticks()[0]); ) await sleep(500);
  assert.ok(Date.now() - left < 10_000, `they went on for ${Date.now() - left} ms`);
});

test("an estimate stops when its client leaves", { skip }, async (t) => {
  // It makes 30,000 BLAKE2 rounds 200 times, and fails unless 10 million gas are left. So the search takes about ten runs.
  const code = "0x61753060e01b5f5260c85b5f5f60d55f60095afa506001900380600a575a62989680106029575f5ffd5b";
  const to = `0x${"77".repeat(20)}`;
  const [estimate] = calls(1, "eth_estimateGas", [{ to }, "latest", { [to]: { code } }]);
  /** What the threads for reads use from the start of `run` until they rest. @param {(start: number) => Promise<unknown>} run */
  const cost = async (run) => {
    const [start] = ticks();
    await run(start);
    for (let last = -1; last !== (last = ticks()[0]); ) await sleep(500);
    return ticks()[0] - start;
  };
  const whole = await cost(() => eventually(async () => (await postAlone(0, estimate)).result));
  const { socket } = await open(t, 0);
  let whenLeft = 0;
  const abandoned = await cost(async (start) => {
    socket.send(JSON.stringify(estimate));
    whenLeft = await eventually(() => ticks()[0] - start);
    socket.terminate();
  });
  assert.ok(abandoned - whenLeft < whole / 2, `${abandoned} of ${whole} ticks, and ${whenLeft} before it left`);
});

test("`verify --gateway` checks a recent slot, however large genesis is", { skip }, async (t) => {
  // A gateway goes by the file's length, so a hole stands in for 2.4 million accounts.
  const path = `${process.env.FLOTILLA_DIR}/genesis.json`;
  const { length } = readFileSync(path);
  truncateSync(path, 300 << 20);
  t.after(() => truncateSync(path, length));
  const slot = `${Number(await rpc(1, "eth_blockNumber"))}`;
  const { stdout } = await promisify(execFile)(`${process.env.FLOTILLA_BINARY}`, ["verify", "--gateway", GATEWAY, "--slot", slot]);
  assert.match(stdout, /^valid/);
});
