// Resending and finality against scripted gateways. tests/clients/package.test.mjs runs this on the packed package.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bridgeAbi, bridgeAddress, createSender, declareChains, decodeRevert, defineNetwork, getClaims, getCoinPayments, leg, RefusedError, resend, run, send, UnknownOutcomeError, waitForFinality, withdrawal } from "@flotilla/sdk";
import { concat, createClient, custom, encodeEventTopics, fallback, http, keccak256, parseTransaction, toHex } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { waitForTransactionReceipt } from "viem/actions";

const url = "http://127.0.0.1:1";
const chain = defineNetwork({ url, chainIdBase: 500, chains: 2 }).chain(1);
const payment = { to: `0x${"11".repeat(20)}`, value: 1n, gas: 21_000n, chainIds: [] };
const hash = keccak256("0x");
const SEND = "eth_sendRawTransactionSync";

const error = (code, message, data) => () => ({ error: { code, message, data } });
const result = (value) => () => ({ result: value });
const lost = () => Promise.reject(new Error("connection reset"));
const receipt = (status) => ([raw]) => ({ result: { transactionHash: keccak256(raw), status } });
const [executed, reverted] = [receipt("0x1"), receipt("0x0")];
const overloaded = (retryAfterMs) => error(-32005, "overloaded", { retryAfterMs, reason: "execution" });
const tooLow = error(-32000, "nonce too low");
const expired = error(-32000, "expired", { reason: "expired" });
const state = (state) => result({ state });
const found = ([transactionHash]) => ({ result: { transactionHash, status: "0x1" } });
const blockAt = (ms) => result({ timestamp: toHex(Math.floor(ms / 1000)) });
/** Finality has passed every expiry. */
const longAfter = { eth_getBlockByNumber: [blockAt(2 * Date.now())] };
const expiryOf = (raw) => Number(parseTransaction(raw).accessList?.find(({ address }) => address.endsWith("f109"))?.storageKeys[0]);
const USUAL = {
  eth_chainId: [result("0x1f5")],
  eth_getTransactionCount: [result("0x7")],
  flotilla_getNonce: [result("0x3")],
  eth_getStorageAt: [result("0x0")],
  eth_gasPrice: [result("0xffffffffffff")],
  eth_getBalance: [result("0xffffffffffffffffffff")],
  eth_getHeaderByNumber: [blockAt(0)],
  eth_getBlockByNumber: [blockAt(0)],
  eth_getTransactionReceipt: [result(null)],
  flotilla_getTransactionStatus: [state("unknown")],
};

/** Each method gives its answers in turn, and then repeats the last. Nothing reaches a socket. */
function gateway(script) {
  const answers = { ...USUAL, ...script };
  const calls = [];
  const asked = (method) => calls.filter((call) => call.method === method).map(({ params }) => params);
  async function fetchFn(_, { body }) {
    const call = JSON.parse(body);
    const answer = answers[call.method][asked(call.method).length] ?? answers[call.method].at(-1);
    calls.push(call);
    const reply = await answer(call.params);
    return reply instanceof Response ? reply : Response.json({ id: call.id, ...reply });
  }
  const transport = http(url, { fetchFn, retryDelay: 1, timeout: 0 });
  return { asked, transport, client: connect(transport) };
}

const connect = (transport) => createClient({ account: privateKeyToAccount(generatePrivateKey()), chain, transport, pollingInterval: 1 });

/** A signal, and a wrapper for the answer at which it aborts. */
function abortable(reason = undefined) {
  const controller = new AbortController();
  return [controller.signal, (answer) => (params) => (controller.abort(reason), answer(params))];
}

test("one signature outlasts every kind of passing failure", async () => {
  const badGateway = () => new Response("", { status: 502 });
  for (const failure of [lost, badGateway, error(4, "", hash), error(5, "", hash), error(-32603, ""), overloaded(1), result(null)]) {
    const { client, asked } = gateway({ [SEND]: [failure, executed] });
    const signed = [];
    const onSigned = async ({ raw }) => signed.push([raw, asked(SEND).length]);
    const { transactionHash } = await send(client, { ...payment, onSigned, expiresAtMs: 9 });
    const [[raw]] = signed;
    assert.deepEqual(signed, [[raw, 0]]);
    assert.deepEqual(asked(SEND), [[raw, null, {}], [raw, null, { resend: true }]]);
    assert.equal(expiryOf(raw), 9);
    assert.equal(transactionHash, keccak256(raw));
  }
});

/** Runs long waits at once, and gives their lengths in millions of milliseconds. */
function skipLongWaits(t) {
  const [waits, real] = [[], setTimeout];
  t.mock.method(globalThis, "setTimeout", (wake, ms) => real(wake, ms >= 5e5 ? (waits.push(Math.floor(ms / 1e6 + 0.01)), 0) : ms));
  return waits;
}

test("sends and reads wait for retryAfterMs", async (t) => {
  const waits = skipLongWaits(t);
  const { client } = gateway({ eth_gasPrice: [...Array(5).fill(overloaded(1e6)), result("0x1")], [SEND]: [overloaded(2e6), executed] });
  await send(client, payment);
  assert.deepEqual(waits, [1, 1, 1, 1, 1, 2]);
});

test("sends and reads wait for Retry-After, which holds up no other gateway", async (t) => {
  const waits = skipLongWaits(t);
  const busy = (after, body = "") => () => new Response(body, { status: 429, headers: { "Retry-After": after } });
  const [date, limited] = [new Date(Date.now() + 2.005e6).toUTCString(), JSON.stringify({ error: { code: -32005, message: "limited" } })];
  const { client } = gateway({ eth_gasPrice: [...Array(4).fill(busy("1000")), busy(date), result("0x1")], [SEND]: [busy("3000", limited), executed] });
  await send(client, payment);
  assert.deepEqual(waits.splice(0), [1, 1, 1, 1, 2, 3]);

  const [first, second] = [gateway({ [SEND]: [busy("1000")] }), gateway({ [SEND]: [lost, lost, executed] })];
  await send(connect(fallback([first.transport, second.transport])), payment);
  assert.deepEqual([waits, first.asked(SEND).length], [[], 1]);
});

test("it is refused only once a final block has reached its expiry", async () => {
  const { client, asked } = gateway({ [SEND]: [overloaded(1), error(5, "", hash), expired], eth_getBlockByNumber: [8999, 9000].map(blockAt) });
  const blocks = () => asked("eth_getBlockByNumber");
  await assert.rejects(send(client, { ...payment, expiresAtMs: 9000 }), { name: "RefusedError" });
  assert.deepEqual(blocks(), Array(2).fill(["finalized", false]));

  const invalid = gateway({ [SEND]: [error(-32000, "insufficient funds"), expired], eth_getBlockByNumber: [0, 0, 2 * Date.now()].map(blockAt) });
  await assert.rejects(send(invalid.client, payment), { name: "RefusedError", details: "insufficient funds" });
});

test("no error is a refusal while another copy can execute", async () => {
  for (const refusal of [overloaded(1), error(5, "", hash), expired, tooLow, error(-32000, "internal error"), error(-32601, "")]) {
    const [signal, abortAt] = abortable();
    const stopped = gateway({ [SEND]: [() => (setTimeout(abortAt(refusal), 10), refusal())] });
    await assert.rejects(send(stopped.client, { ...payment, signal }), { name: "UnknownOutcomeError" });
    // A proxy's first try has executed, and the gateway of its second never finds that out.
    const hidden = gateway({ ...longAfter, [SEND]: [refusal], eth_getTransactionReceipt: [found] });
    assert.equal((await send(hidden.client, { ...payment, expiresAtMs: 9 })).status, "success");
  }
});

test("a proxy's own error, after it has passed the send on, gives way to the receipt", async () => {
  const failed = () => Response.json({ error: { code: -32000, message: "internal error" } }, { status: 500 });
  assert.equal((await send(gateway({ [SEND]: [failed, executed] }).client, payment)).status, "success");
});

test("the default expiry counts from the later of the network's time and this machine's", async () => {
  for (const ahead of [-1e7, 1e7]) {
    const { client, asked } = gateway({ [SEND]: [executed], eth_getHeaderByNumber: [blockAt(Date.now() + ahead)] });
    await send(client, payment);
    const lifetime = expiryOf(asked(SEND)[0][0]) - Date.now() - Math.max(ahead, 0);
    assert.ok(lifetime > 15_000 && lifetime <= 30_000, `${lifetime} ms`);
  }
});

test("a send that leaves just enough for its gas gets no default expiry", async () => {
  const maxFeePerGas = 2n ** 20n;
  for (const [spare, gas] of [[-1n, 25_300n], [0n, 21_000n], [4300n * maxFeePerGas, 25_300n]]) {
    const { client, asked } = gateway({ [SEND]: [executed], eth_getBalance: [result(toHex(1n + 21_000n * maxFeePerGas + spare))] });
    await send(client, { ...payment, maxFeePerGas });
    assert.equal(parseTransaction(asked(SEND)[0][0]).gas, gas);
  }
});

test("stored bytes are refused once their expiry is final, and never if they sign none", async () => {
  let raw;
  await send(gateway({ [SEND]: [executed] }).client, { ...payment, onSigned: (signed) => (raw = signed.raw) });
  await assert.rejects(resend(gateway({ ...longAfter, [SEND]: [expired] }).client, { raw }), { name: "RefusedError", reason: "expired" });

  const [signal, abortAt] = abortable();
  const { client } = gateway({ ...longAfter, [SEND]: [expired, expired, abortAt(expired)] });
  raw = await client.account.signTransaction({ to: payment.to, chainId: chain.id, nonce: 7, maxFeePerGas: 1n });
  await assert.rejects(resend(client, { raw, expiresAtMs: 9, signal }), { name: "UnknownOutcomeError", reason: "expired" });
});

test("a refusal that is not final yet holds up no later send of its account", async () => {
  let isPaid = false;
  const { client } = gateway({
    [SEND]: [([raw]) => (expiryOf(raw) === 9 ? expired() : ((isPaid = true), executed([raw])))],
    eth_getBlockByNumber: [() => blockAt(isPaid ? 1000 : 0)()],
  });
  const sends = [send(client, { ...payment, expiresAtMs: 9 }), send(client, payment)];
  assert.deepEqual(await Promise.all(sends.map((sent) => sent.then(({ status }) => status, ({ name }) => name))), ["RefusedError", "success"]);
});

test("a refusal after a lost send leaves the outcome unknown, and resend finds it", async () => {
  for (const refusal of [overloaded(1), tooLow, error(6, "nonce too high", "0x1")]) {
    const [signal, abortAt] = abortable();
    const { client } = gateway({ [SEND]: [lost, refusal, refusal, abortAt(refusal), executed] });
    const unknown = await send(client, { ...payment, signal }).catch((error) => error);
    assert.equal(unknown.name, "UnknownOutcomeError");
    assert.equal((await resend(client, { raw: unknown.raw })).transactionHash, unknown.hash);
  }
});

test("a fallback's second gateway cannot refuse what its first may have taken", async () => {
  const [first, second] = [gateway({ [SEND]: [lost, executed] }), gateway({ [SEND]: [tooLow] })];
  assert.equal((await send(connect(fallback([fallback([first.transport, second.transport])])), payment)).status, "success");
  assert.deepEqual([first.asked(SEND).length, second.asked(SEND).length], [2, 1]);
});

test("an abort is unknown while a send is unanswered, and sends nothing if it comes before", async () => {
  const [signal, abortAt] = abortable();
  const { client, asked } = gateway({ [SEND]: [abortAt(() => new Promise(() => {}))] });
  await assert.rejects(send(client, { ...payment, signal }), { name: "UnknownOutcomeError" });
  await assert.rejects(send(client, { ...payment, signal }), { name: "AbortError" });
  await assert.rejects(send(client, { ...payment, onSigned: () => Promise.reject(new Error("disk full")) }), /disk full/);
  assert.equal(asked(SEND).length, 1);
});

test("an abort's reason is never taken for the send's own reply", async () => {
  const refused = await send(gateway({ ...longAfter, [SEND]: [tooLow] }).client, payment).catch((error) => error);
  const unknown = new UnknownOutcomeError({ hash, raw: "0x" });
  for (const reason of [refused, refused.cause, new Error("the job failed", { cause: refused }), unknown, { code: 4001 }]) {
    const [signal, abortAt] = abortable(reason);
    const { client, asked } = gateway({ [SEND]: [abortAt(() => new Promise(() => {}))] });
    const error = await send(client, { ...payment, signal }).catch((error) => error);
    assert.deepEqual([error.name, error.raw], ["UnknownOutcomeError", asked(SEND)[0][0]]);
    const unsent = await send(client, { ...payment, signal }).catch((error) => error);
    assert.equal(unsent.raw, undefined, "it gives another payment's bytes");

    const [walletSignal, abortAtWallet] = abortable(reason);
    const request = async ({ method }) => (method === "eth_chainId" ? "0x1f5" : abortAtWallet(() => new Promise(() => {}))());
    const wallet = createClient({ account: payment.to, chain, transport: custom({ request }) });
    await assert.rejects(send(wallet, { ...payment, signal: walletSignal }), { name: "UnknownOutcomeError", raw: undefined });
  }
});

test("a revert that is not yet final is unknown, with its bytes", async () => {
  const [signal, abortAt] = abortable();
  const { client, asked } = gateway({ [SEND]: [reverted, executed], flotilla_getTransactionStatus: [abortAt(state("executed"))] });
  const unknown = await send(client, { ...payment, signal }).catch((error) => error);
  assert.deepEqual([unknown.name, unknown.raw], ["UnknownOutcomeError", asked(SEND)[0][0]]);
  assert.equal((await resend(client, { raw: unknown.raw })).status, "success");
  await assert.rejects(resend(client, { raw: undefined }), { name: "UnknownOutcomeError", message: /waitForFinality/ });
});

test("of a fallback's wallets, only the first that answers is asked to sign", async () => {
  const down = gateway({ eth_chainId: [lost] });
  const [first, second] = [1, 2].map(() => gateway({ eth_chainId: [result("0x1f5")], eth_sendTransaction: [lost] }));
  const wallets = [down, first, second];
  const client = createClient({ account: payment.to, chain, transport: fallback(wallets.map(({ transport }) => transport)) });
  await assert.rejects(send(client, payment), { name: "UnknownOutcomeError" });
  assert.deepEqual(wallets.map(({ asked }) => asked("eth_sendTransaction").length), [0, 1, 0]);
});

test("a fallback's gateway and follower do not add up to a drop", async () => {
  const raw = await connect(http(url)).account.signTransaction({ to: payment.to, chainId: chain.id, nonce: 7, maxFeePerGas: 1n });
  const ahead = gateway({ [SEND]: [tooLow], eth_getTransactionCount: [result("0x8")], eth_getTransactionReceipt: [lost, () => executed([raw])] });
  const behind = gateway({ [SEND]: [error(-32601, "")], eth_getTransactionReceipt: [result(null)] });
  assert.equal((await resend(connect(fallback([ahead.transport, behind.transport])), { raw })).status, "success");
});

test("stored bytes are dropped only once their nonce is final and they have no receipt", async () => {
  const raw = await connect(http(url)).account.signTransaction({ to: payment.to, chainId: chain.id, nonce: 7, maxFeePerGas: 1n });
  const script = { [SEND]: [tooLow], eth_getTransactionCount: [result("0x7"), result("0x8")] };
  const taken = gateway({ ...script, eth_getTransactionReceipt: [error(-32603, ""), result(null)] });
  await assert.rejects(resend(taken.client, { raw }), { name: "DroppedError" });
  assert.deepEqual(taken.asked("eth_getTransactionCount").map(([, tag]) => tag), Array(3).fill("finalized"));

  const old = gateway({ ...script, eth_getTransactionReceipt: [() => executed([raw])] });
  assert.equal((await resend(old.client, { raw })).status, "success");
});

test("equal payments with one nonce are different transactions, even if gas is free", async () => {
  for (const price of ["0xffffffffffff", "0x0"]) {
    const { client, asked } = gateway({ [SEND]: [executed], eth_gasPrice: [result(price)] });
    const [first, second] = [await send(client, payment), await send(client, payment)];
    assert.deepEqual(asked(SEND).map(([raw]) => parseTransaction(raw).nonce), [7, 7]);
    assert.notEqual(first.transactionHash, second.transactionHash);
  }
});

test("equal payments differ at a fee of one wei too", async () => {
  const { client } = gateway({ [SEND]: [executed], eth_gasPrice: [result("0x1")] });
  const receipts = await Promise.all(Array.from({ length: 8 }, () => send(client, payment)));
  assert.equal(new Set(receipts.map(({ transactionHash }) => transactionHash)).size, 8);
});

test("a follower at a gateway's URL proves neither a drop nor an expiry", async () => {
  const script = {
    ...longAfter,
    eth_getTransactionReceipt: [...Array(2).fill(result(null)), found],
    flotilla_getTransactionStatus: [result({ state: "unknown", searchedThrough: 3 }), state("final")],
  };
  const { client, asked } = gateway({ ...script, [SEND]: [expired] });
  assert.equal((await send(client, payment)).status, "success");

  const later = gateway({ ...script, [SEND]: [error(-32601, "")], eth_getTransactionCount: [result("0x8")] });
  assert.equal((await resend(later.client, { raw: asked(SEND)[0][0] })).status, "success");
});

test("a follower at a gateway's URL does not make a drop seem final", async () => {
  const { client } = gateway({
    flotilla_getStatus: [result({ finalSlot: 2, openSlot: 3, follows: [501] }), result({ finalSlot: 5, openSlot: 9 })],
    flotilla_getTransactionStatus: [...Array(3).fill(state("dropped")), state("final")],
    eth_getTransactionReceipt: [result({ status: "0x1" })],
  });
  assert.equal((await waitForFinality(client, { hash })).status, "success");
});

test("what the package lists takes no call's gas over the cap", async () => {
  const cap = 2n ** 24n;
  for (const [options, added] of [[{ expiresAtMs: 9 }, 4300n], [{ maxFeePerGas: 1000n }, 6700n]]) {
    const { client, asked } = gateway({ [SEND]: [executed] });
    for (const gas of [21_000n, cap - 1n, cap, cap + 1n]) await send(client, { ...payment, ...options, gas });
    assert.deepEqual(asked(SEND).map(([raw]) => parseTransaction(raw).gas), [21_000n + added, cap, cap, cap + 1n]);
  }
});

test("a revert that a reorg turns into a success is not thrown", async () => {
  const { client, asked } = gateway({
    [SEND]: [reverted],
    flotilla_getTransactionStatus: [state("executed"), state("revoked"), error(-32603, ""), state("unknown"), state("final")],
    eth_getTransactionReceipt: [result({ status: "0x1" })],
  });
  assert.equal((await send(client, { ...payment, throwOnRevert: false })).status, "reverted");
  assert.equal((await send(client, payment)).status, "success");
  assert.equal(asked("flotilla_getTransactionStatus").length, 5);
});

test("a drop counts only when it is final", async () => {
  const slots = [5, 8, 9].map((finalSlot) => result({ finalSlot, openSlot: finalSlot + 4 }));
  const script = { flotilla_getStatus: slots, eth_getTransactionReceipt: [result({ status: "0x1" })] };
  const undone = gateway({ ...script, flotilla_getTransactionStatus: [state("dropped"), state("dropped"), state("final")] });
  assert.equal((await waitForFinality(undone.client, { hash })).status, "success");
  const kept = gateway({ ...script, flotilla_getTransactionStatus: [state("dropped")] });
  await assert.rejects(waitForFinality(kept.client, { hash }), { name: "DroppedError" });
  assert.equal(kept.asked("flotilla_getStatus").length, 3);
});

test("a wait for finality that is cut short is unknown", async () => {
  const [signal, abortAt] = abortable();
  const { client } = gateway({ flotilla_getTransactionStatus: [state("unknown"), abortAt(state("revoked"))] });
  await assert.rejects(waitForFinality(client, { hash, signal }), { name: "UnknownOutcomeError", hash });
});

test("a wallet is asked once, and only its refusal to sign is definite", async () => {
  const cases = [[4001, "RefusedError"], ...[-32000, -32005, -32603, 4].map((code) => [code, "UnknownOutcomeError"])];
  for (const [code, name] of cases) {
    const methods = [];
    const request = async ({ method }) => (methods.push(method), method === "eth_chainId" ? "0x1f5" : Promise.reject({ code, message: "no" }));
    await assert.rejects(send(createClient({ account: payment.to, chain, transport: custom({ request }) }), payment), { name });
    assert.deepEqual(methods, ["eth_chainId", "eth_sendTransaction"]);
  }
  const elsewhere = createClient({ account: payment.to, chain, transport: custom({ request: async () => "0x1" }) });
  await assert.rejects(send(elsewhere, payment), /the wallet is on chain 1, not 501/);
});

test("a hash in an error's data is not revert data", () => {
  assert.equal(decodeRevert({ code: 4, data: hash }), undefined);
  assert.deepEqual(decodeRevert({ code: -32603, data: { code: 3, data: "0x12345678" } }), { data: "0x12345678" });
});

test("bad input is named, and nothing is sent", async () => {
  const { client, asked } = gateway({});
  for (const [fields, message] of [
    [{ chainIds: [2] }, /2 is not a chain id/],
    [{ chainId: 502 }, /for chain 502/],
    [{ gasPrice: 1n }, /gasPrice is not a parameter/],
    [{ to: undefined }, /needs `to`/],
    [{ declareBy: "list" }, /declareBy must be/],
    [{ ...run(), declareBy: "run", chainIds: [502] }, /takes no value/],
  ]) {
    await assert.rejects(send(client, { ...payment, ...fields }), message);
  }
  assert.deepEqual(asked(SEND), []);
  await assert.rejects(waitForFinality(client, { hash: "0x12" }), /not a transaction's hash/);
  assert.throws(() => defineNetwork({ url, chainIdBase: 501 }), /multiple of 100/);
  assert.throws(() => defineNetwork({ url: `${url}/chain/1`, chainIdBase: 500 }), /not a gateway's own URL/);
  assert.throws(() => defineNetwork({ url, chainIdBase: 500, chains: 2 }).chain(3), /no chain 3/);
});

test("a claim is made through a follower whose network has ended", async () => {
  const words = (...numbers) => concat(numbers.map((number) => toHex(number, { size: 32 })));
  const topics = encodeEventTopics({ abi: bridgeAbi, eventName: "Withdrawn", args: { index: 0n, token: payment.to, to: payment.to } });
  const onlyFinal = (value) => ([, block]) => (block === "finalized" ? result(value) : error(-32002, "this follower has not caught up"))();
  const follower = gateway({
    flotilla_getTransactionStatus: [state("final")],
    eth_getTransactionReceipt: [result({ logs: [{ address: bridgeAddress, topics, data: words(3) }] })],
    eth_call: [words(9), words(1, 1, 3, 128, 0)].map(onlyFinal),
  });
  const ethereum = gateway({ eth_call: [words(1), words(1), words(5, 0, 0, 1)].map(result) }).client;
  const [claim] = await getClaims(follower.client, { ethereum, hash });
  assert.equal(claim.args[2].amount, 3n);
});

test("a gateway of 0.4.0 has other words for a lack of funds", async () => {
  const estimate = ([{ maxFeePerGas }]) => (maxFeePerGas ? error(-32000, "intrinsic gas too low: gas 0, minimum needed 21000") : result("0x5208"))();
  const [{ client }, call] = [gateway({ eth_estimateGas: [estimate] }), { ...payment, gas: undefined }];
  assert.equal((await declareChains(client, call)).gas, 21_000n);
  await assert.rejects(send(client, call), { name: "RefusedError" });
});

test("numbers given as text are read as numbers, or named", async () => {
  const { client, asked } = gateway({
    [SEND]: [executed],
    eth_chainId: [result("0x1f5")],
    flotilla_getStatus: [result({ finalSlot: 99 })],
    debug_traceBlockByNumber: [result([])],
  });
  for (const blockNumber of ["12", "0xc", 12, 12n]) await getCoinPayments(client, { blockNumber });
  assert.deepEqual(asked("debug_traceBlockByNumber").map(([number]) => number), Array(4).fill("0xc"));
  await send(client, { ...payment, value: "5", gas: "21000", nonce: "10", maxFeePerGas: "2000000", expiresAtMs: "9" });
  const [[raw]] = asked(SEND);
  const { value, gas, nonce, maxFeePerGas } = parseTransaction(raw);
  assert.deepEqual([value, gas, nonce, maxFeePerGas, expiryOf(raw)], [5n, 25_300n, 10, 2_000_000n, 9]);

  for (const bad of ["", "latest", "1.5", 1.5, -1n, 2 ** 53]) {
    await assert.rejects(getCoinPayments(client, { blockNumber: bad }), { name: "TypeError", message: /^blockNumber/ });
    for (const name of ["value", "gas", "nonce", "maxFeePerGas", "expiresAtMs"]) {
      await assert.rejects(send(client, { ...payment, [name]: bad }), { name: "TypeError", message: new RegExp(`^${name}`) });
    }
  }
});

/** Each send's nonce key and nonce. */
const placesOf = (sends) => sends.map(([raw]) => parseTransaction(raw)).map(({ accessList, nonce }) => [Number(accessList.at(-1).storageKeys[0]), nonce]);

test("a sender has as many sends out as it may, and then uses their keys again with no further reads", async () => {
  let release;
  const allOut = new Promise((resolve) => (release = resolve));
  const held = (params) => (asked(SEND).length === 4 && release(), allOut.then(() => executed(params)));
  const { client, asked } = gateway({ [SEND]: [held] });
  const sender = createSender(client, { maxInFlight: 4, firstKey: 10n });
  await Promise.all(Array.from({ length: 40 }, () => sender.send(payment)));
  const places = placesOf(asked(SEND));
  for (const key of [10, 11, 12, 13]) {
    const nonces = places.filter(([other]) => other === key).map(([, nonce]) => nonce);
    assert.deepEqual(nonces, nonces.map((_, nth) => 3 + nth));
  }
  assert.deepEqual([places.length, asked("flotilla_getNonce").length, asked("eth_getTransactionCount").length], [40, 4, 0]);
});

test("a sender keeps a refused send's key out of use until a final block has ruled it out", async () => {
  let [isFinal, refused] = [false, undefined];
  const final = (params) => blockAt(isFinal ? 2 * Date.now() : 0)(params);
  const answer = (params) => ((refused ??= params[0]) === params[0] ? expired() : executed(params));
  const { client, asked } = gateway({ [SEND]: [answer], eth_getBlockByNumber: [final] });
  const [sender, heard] = [createSender(client, { maxInFlight: 1, firstKey: 1n }), []];
  const first = assert.rejects(sender.send({ ...payment, expiresInMs: 1e6, onRefusal: ({ details }) => heard.push(details) }), { name: "RefusedError", reason: "expired" });
  await sender.send(payment);
  await sender.send(payment);
  isFinal = true;
  await first;
  await sender.send(payment);
  assert.deepEqual(placesOf(asked(SEND).filter(([raw]) => raw !== refused)), [[2, 3], [2, 4], [1, 3]]);
  assert.deepEqual(heard, ["expired"]);
});

test("a sender never uses a key again whose bytes may yet run, and signs nothing that is wrong or late", async () => {
  const [signal, aborting] = abortable();
  const { client, asked } = gateway({ [SEND]: [aborting(lost), executed] });
  const sender = createSender(client, { maxInFlight: 1, firstKey: 1n });
  await assert.rejects(sender.send({ ...payment, signal }), UnknownOutcomeError);
  await assert.rejects(sender.send({ ...payment, signal }), { name: "AbortError" });
  await assert.rejects(sender.send({ ...payment, expiresInMs: 0 }), { name: "RefusedError", reason: "expired" });
  for (const wrong of [{ nonce: 1 }, { to: undefined, data: "0x00" }, { expiresInMs: 0.5 }]) await assert.rejects(sender.send({ ...payment, ...wrong }), TypeError);
  await sender.send(payment);
  assert.deepEqual(placesOf(asked(SEND)), [[1, 3], [2, 3]]);
  assert.throws(() => createSender(client, { firstKey: 0n }), RangeError);
});

test("a sender's calls do not fail together with a read that they shared", async () => {
  const { client } = gateway({ eth_gasPrice: [error(-32603, "internal"), result("0x1")], [SEND]: [executed] });
  const sender = createSender(client);
  for (const { status } of await Promise.all([1, 2, 3].map(() => sender.send(payment)))) assert.equal(status, "success");
});

/** The plain `send` and a sender's, each of which has one send out at a time. */
const bothSends = (client) => [(call) => send(client, call), createSender(client, { maxInFlight: 1 }).send];
const never = () => new Promise(() => {});

test("whatever goes wrong while the bytes are being stored leaves the outcome unknown", async () => {
  const { client, asked } = gateway({ [SEND]: [executed] });
  const foreign = new RefusedError({ cause: undefined });
  for (const pay of bothSends(client)) {
    for (const [isAborted, reply] of [[true, () => {}], [true, never], [false, lost], [false, () => Promise.reject(foreign)], [false, () => assert.fail()]]) {
      const [signal, abortAt] = abortable();
      let stored;
      const onSigned = (signed) => ((stored = signed), (isAborted ? abortAt(reply) : reply)());
      const { name, raw, hash } = await pay({ ...payment, signal, onSigned }).catch((error) => error);
      assert.deepEqual({ name, raw, hash }, { name: "UnknownOutcomeError", ...stored });
    }
  }
  assert.deepEqual(asked(SEND), []);
});

test("a signer that hangs holds up no later send", async () => {
  const { client } = gateway({ [SEND]: [executed] });
  const { signTransaction } = client.account;
  for (const pay of bothSends(client)) {
    const [signal, abortAt] = abortable();
    client.account.signTransaction = abortAt(never);
    await assert.rejects(pay({ ...payment, signal }), { name: "AbortError" });
    client.account.signTransaction = signTransaction;
    assert.equal((await pay(payment)).status, "success");
  }
});

test("stored bytes that come back changed get their receipt, or stay unknown", async () => {
  const { client, asked } = gateway({ ...longAfter, [SEND]: [executed], eth_getTransactionCount: [result("0x8")] });
  const raw = await client.account.signTransaction({ to: payment.to, chainId: chain.id, nonce: 7, maxFeePerGas: 1n });
  const legacy = await client.account.signTransaction({ to: payment.to, chainId: chain.id, gasPrice: 1n });
  for (const whole of [raw, legacy]) {
    for (const stored of [`${whole}\n`, `\uFEFF${whole}\r\n`, `${whole}   `, whole.toUpperCase()]) {
      assert.equal((await resend(client, { raw: stored })).transactionHash, keccak256(whole));
    }
  }
  const elsewhere = await client.account.signTransaction({ to: payment.to, chainId: chain.id + 1, maxFeePerGas: 1n });
  const damaged = [raw.slice(0, -1), raw.slice(0, -2), `${raw}00`, raw.slice(2), "0x", Buffer.from(raw), elsewhere];
  for (const given of [...damaged.map((raw) => ({ raw })), { raw, expiresAtMs: "soon" }, { raw, signal: null }]) {
    await assert.rejects(resend(client, given), { name: "UnknownOutcomeError", raw: given.raw });
  }
  assert.equal(asked(SEND).length, 8);
  await assert.rejects(waitForFinality(client, { hash: `${hash}\n` }), { name: "UnknownOutcomeError" });
});

test("another chain's URL proves neither a drop nor an expiry", async () => {
  const [signal, abortAt] = abortable();
  const { client } = gateway({ ...longAfter, [SEND]: [tooLow, tooLow, abortAt(tooLow)], eth_chainId: [result("0x1f6")] });
  await assert.rejects(send(client, { ...payment, nonce: 0, signal }), { name: "UnknownOutcomeError" });
});

test("a cached receipt from before a reorg does not pass as final", async () => {
  const [revoked, standing] = [1, 2].map((branch) => toHex(branch, { size: 32 }));
  const { client } = gateway({
    flotilla_getTransactionStatus: [result({ state: "final", slot: 3, revisions: 1 })],
    eth_getHeaderByNumber: [result({ hash: standing })],
    eth_getTransactionReceipt: [result({ status: "0x0", blockHash: revoked }), result({ status: "0x1", blockHash: standing })],
  });
  assert.equal((await waitForFinality(client, { hash })).status, "success");
});

test("a proxy that keeps a revoked receipt for ever changes no outcome", async () => {
  const raw = await connect(http(url)).account.signTransaction({ to: payment.to, chainId: chain.id, nonce: 7, maxFeePerGas: 1n });
  const [transactionHash, revoked, standing] = [keccak256(raw), toHex(1, { size: 32 }), toHex(2, { size: 32 })];
  const script = {
    [SEND]: [tooLow],
    eth_getTransactionCount: [result("0x8")],
    eth_getHeaderByNumber: [result({ hash: standing })],
    eth_getTransactionReceipt: [result({ transactionHash, status: "0x1", blockNumber: "0x2", blockHash: revoked })],
    eth_getBlockReceipts: [result([{ transactionHash: hash, status: "0x1" }, { transactionHash, status: "0x0", blockHash: standing }])],
  };
  for (const [status, name] of [[{ state: "dropped", revisions: 1 }, "DroppedError"], [{ state: "unknown", revisions: 0 }, "DroppedError"], [{ state: "final", slot: 3, revisions: 1 }, "RevertedError"]]) {
    await assert.rejects(resend(gateway({ ...script, flotilla_getTransactionStatus: [result(status)] }).client, { raw }), { name });
  }
  // A node that lacks the block cannot say that the receipt is revoked.
  const behind = gateway({ ...script, eth_getHeaderByNumber: [result(null), result({ hash: revoked })] });
  assert.equal((await resend(behind.client, { raw })).status, "success");
});

test("a misspelt field of a leg or a withdrawal is named", () => {
  const [chainId, { to }] = [502, payment];
  assert.throws(() => run({ chainId, to, amount: 5n }), { name: "TypeError", message: /^amount/ });
  assert.throws(() => run({ chainId: "", to, value: 5n }), { name: "TypeError", message: /^chainId/ });
  assert.throws(() => leg({ chainId, address: to, abi: bridgeAbi, functionName: "retry", args: [1n], amount: 5n }), { name: "TypeError", message: /^amount/ });
  assert.throws(() => withdrawal({ chainId, to, amount: 5n, asset: to }), { name: "TypeError", message: /^asset/ });
});

test("a run gets no default expiry if only the gas of that makes it revert", async () => {
  const [passes, reverts] = [result("0x"), error(3, "execution reverted")];
  for (const [expiring, plain, gas] of [[passes, passes, 25_300n], [reverts, passes, 21_000n], [reverts, reverts, 25_300n], [error(-32603, ""), passes, 25_300n]]) {
    const { client, asked } = gateway({ [SEND]: [executed], eth_call: [([call]) => (Number(call.gas) === 21_000 ? plain : expiring)()] });
    await send(client, { ...run({ chainId: chain.id, to: payment.to, value: 1n }), gas: 21_000n, chainIds: [], maxFeePerGas: 2n ** 20n });
    assert.equal(parseTransaction(asked(SEND)[0][0]).gas, gas);
  }
});

test("the time that a call waits counts towards its expiry, whichever clock is ahead", async (t) => {
  let now = 1e12;
  t.mock.method(Date, "now", () => now);
  for (const ahead of [0, 1e7]) {
    for (const wait of [5000, 20_000]) {
      const { client, asked } = gateway({ [SEND]: [executed], eth_getHeaderByNumber: [() => blockAt((now += wait) + ahead)()] });
      const expiry = now + ahead + 8000;
      const outcome = await createSender(client).send({ ...payment, expiresInMs: 8000 }).then(() => expiryOf(asked(SEND)[0][0]), ({ reason }) => reason);
      assert.equal(outcome, wait < 8000 ? expiry : "expired");
    }
  }
});

test("an option that is undefined or null leaves the sender's own", async () => {
  const [{ client }, stored] = [gateway({ [SEND]: [executed] }), []];
  const sender = createSender(client, { expiresInMs: 1e7, onSigned: ({ raw }) => stored.push(raw) });
  for (const none of [undefined, null]) await sender.send({ ...payment, expiresInMs: none, onSigned: none, signal: none });
  assert.deepEqual(stored.map((raw) => expiryOf(raw) > Date.now() + 1e6), [true, true]);
});

test("a missing payee or amount is an error", async () => {
  const { client, asked } = gateway({ [SEND]: [executed] });
  const { to, ...noPayee } = payment;
  for (const pay of bothSends(client)) {
    await assert.rejects(pay({ ...noPayee, data: "0x" }), TypeError);
    for (const none of [undefined, null, ""]) {
      for (const data of [undefined, "0x", "0x00"]) await assert.rejects(pay({ ...payment, to: none, data }), TypeError);
      for (const data of [undefined, "0x"]) await assert.rejects(pay({ ...payment, value: none, data }), TypeError);
      assert.throws(() => run({ chainId: 502, to, value: none }), TypeError);
      assert.throws(() => withdrawal({ chainId: 502, to, amount: none }), TypeError);
    }
    await assert.rejects(pay({ ...payment, value: null, data: "0x01" }), TypeError);
  }
  assert.deepEqual(asked(SEND), []);
  const { value: _, ...noAmount } = payment;
  for (const call of [noAmount, { ...payment, value: undefined, data: "0x01" }, { ...noPayee, data: "0x00" }]) await send(client, call);
});

test("on the package's chains, viem takes a transaction for a replacement only if it has the same nonce key", async () => {
  const withKey = (key) => ({ from: payment.to, nonce: "0x0", type: "0x2", hash: toHex(key, { size: 32 }), accessList: key ? [{ address: toHex(0xf10a, { size: 20 }), storageKeys: [toHex(key, { size: 32 })] }] : [] });
  for (const key of [0, 1, 2]) {
    const { client } = gateway({
      eth_blockNumber: [result("0x1")],
      eth_getTransactionByHash: [result({ ...withKey(key), hash })],
      eth_getBlockByNumber: [result({ transactions: [1, 0, 2].map(withKey) })],
      eth_getTransactionReceipt: [([asked]) => (asked === hash ? { result: null } : found([asked]))],
    });
    assert.equal(Number((await waitForTransactionReceipt(client, { hash })).transactionHash), key);
  }
});

test("a first try that is told of another copy asks again for the receipt", async () => {
  for (const code of [-32010, -32011]) {
    const { client } = gateway({ [SEND]: [(params) => (params[2].resend ? executed(params) : error(code, "", hash)())] });
    assert.equal((await send(client, payment)).status, "success");
  }
});

test("a sender adds the gas for a new key only to its first use", async () => {
  for (const [nonce, word, first] of [["0x0", "0x0", 20_000n], ["0x3", "0x0", 20_000n], ["0x3", "0x3", 0n]]) {
    const { client, asked } = gateway({ [SEND]: [executed], flotilla_getNonce: [result(nonce)], eth_getStorageAt: [result(word)] });
    const sender = createSender(client);
    await sender.send(payment);
    await sender.send(payment);
    assert.deepEqual(asked(SEND).map(([raw]) => parseTransaction(raw).gas - 29_600n), [first, 0n]);
  }
});

test("onRefusal hears once of a refusal for load, before the retry", async () => {
  const { client, asked } = gateway({ [SEND]: [overloaded(5), overloaded(5), executed] });
  const heard = [];
  await createSender(client).send({ ...payment, onRefusal: () => heard.push(asked(SEND).length) });
  assert.deepEqual(heard, [1]);
});

test("a warm sender signs by the last time that it read, while the next read hangs", async (t) => {
  const { client, asked } = gateway({ [SEND]: [executed], eth_getHeaderByNumber: [blockAt(Date.now() + 1e7), never] });
  const sender = createSender(client);
  await sender.send(payment);
  const now = performance.now.bind(performance);
  t.mock.method(performance, "now", () => now() + 5000);
  await sender.send({ ...payment, signal: AbortSignal.timeout(10_000) });
  assert.equal(asked("eth_getHeaderByNumber").length, 2);
  assert.ok(expiryOf(asked(SEND)[1][0]) > Date.now() + 9e6);
});

test("sends, reads and waits pass over a hung gateway, and return once it answers", async (t) => {
  const script = { [SEND]: [executed], flotilla_getTransactionStatus: [state("final")], eth_getTransactionReceipt: [found] };
  const actions = [
    (client) => send(client, payment),
    async (client) => resend(client, { raw: await client.account.signTransaction({ to: payment.to, chainId: chain.id, maxFeePerGas: 1n }) }),
    (client) => waitForFinality(client, { hash }),
  ];
  const tries = actions.map(async (act) => {
    let [isHung, held] = [true, 0];
    const hanging = Object.entries({ ...USUAL, ...script }).map(([method, [answer]]) => [method, [(params) => (isHung ? (held++, never()) : answer(params))]]);
    const [first, second] = [gateway(Object.fromEntries(hanging)), gateway(script)];
    const client = connect(fallback([first.transport, second.transport]));
    assert.equal((await act(client)).status, "success");
    const before = held - first.asked("eth_chainId").length;
    await act(client);
    assert.equal(held - first.asked("eth_chainId").length, before, "it began at the hung one again");
    isHung = false;
    return { client, first };
  });
  const healed = await Promise.all(tries);
  const now = performance.now.bind(performance);
  t.mock.method(performance, "now", () => now() + 60_000);
  for (const { client, first } of healed) {
    const before = first.asked(SEND).length;
    for (let sends = 0; first.asked(SEND).length === before; sends++) assert.ok((await send(client, payment)) && sends < 20, "it never returns");
  }
});

test("a gateway's answer to a read does not wait for a hung one's", async () => {
  const [hung, well] = [gateway({ eth_estimateGas: [never] }), gateway({ eth_estimateGas: [error(-32000, "insufficient funds")] })];
  const client = connect(fallback([hung.transport, well.transport]));
  await assert.rejects(send(client, { ...payment, gas: undefined, signal: AbortSignal.timeout(20_000) }), { name: "RefusedError" });
});

test("data that is not whole bytes after 0x is signed by nothing", async () => {
  const { client, asked } = gateway({ [SEND]: [executed] });
  for (const data of ["a9059cbb", "0xa9059cb", "0Xa9", "0xzz", 7]) {
    for (const pay of bothSends(client)) await assert.rejects(pay({ ...payment, data }), { name: "TypeError", message: /whole bytes/ });
    assert.throws(() => run({ chainId: chain.id, to: payment.to, data }), /whole bytes/);
  }
  assert.deepEqual(asked(SEND), []);
});

test("a sender simulates a call that carries an authorization under its nonce key", async () => {
  const { client, asked } = gateway({ [SEND]: [executed], eth_createAccessList: [result({ accessList: [] })], eth_estimateGas: [result("0x20000")] });
  const authorizationList = [await client.account.signAuthorization({ address: payment.to, chainId: chain.id, nonce: 7 })];
  await createSender(client, { firstKey: 9n }).send({ to: client.account.address, data: "0x01", authorizationList });
  const key = parseTransaction(asked(SEND)[0][0]).accessList.find(({ storageKeys }) => BigInt(storageKeys[0]) === 9n);
  for (const method of ["eth_createAccessList", "eth_estimateGas"]) assert.deepEqual(asked(method)[0][0].accessList.map(({ storageKeys }) => storageKeys), [key.storageKeys]);
});
