// Resending and finality against scripted gateways. tests/clients/package.test.mjs runs this on the packed package.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bridgeAbi, bridgeAddress, declareChains, decodeRevert, defineNetwork, getClaims, resend, run, send, UnknownOutcomeError, waitForFinality } from "@flotilla/sdk";
import { concat, createClient, custom, encodeEventTopics, fallback, http, keccak256, parseTransaction, toHex } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";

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
const state = (state) => result({ state });

/** Each method gives its answers in turn, and then repeats the last. Nothing reaches a socket. */
function gateway(script) {
  const answers = { eth_getTransactionCount: [result("0x7")], eth_gasPrice: [result("0xffffffffffff")], flotilla_getTransactionStatus: [state("unknown")], ...script };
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
    assert.deepEqual(asked(SEND), Array(2).fill([raw, null, { expiresAtMs: 9 }]));
    assert.equal(transactionHash, keccak256(raw));
  }
});

test("sends and reads wait for retryAfterMs", async (t) => {
  const [waits, real] = [[], setTimeout];
  t.mock.method(globalThis, "setTimeout", (wake, ms) => real(wake, ms >= 1e6 ? (waits.push(ms), 0) : ms));
  const { client } = gateway({ eth_gasPrice: [...Array(5).fill(overloaded(1e6)), result("0x1")], [SEND]: [overloaded(2e6), executed] });
  await send(client, payment);
  assert.deepEqual(waits.map((ms) => Math.floor(ms / 1e6)), [1, 1, 1, 1, 1, 2]);
});

test("it is refused if every send was", async () => {
  const { client, asked } = gateway({ [SEND]: [overloaded(1), error(5, "", hash), error(-32000, "expired", { reason: "expired" })] });
  await assert.rejects(send(client, payment), { name: "RefusedError", reason: "expired" });
  assert.equal(asked(SEND).length, 3);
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
  const refused = await send(gateway({ [SEND]: [tooLow] }).client, payment).catch((error) => error);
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

test("a retry pays nothing more if a proxy's hidden copy of the refused send has executed", async () => {
  for (const hasExecuted of [true, false]) {
    const { client, asked } = gateway({
      [SEND]: [overloaded(1), error(-32000, "expired", { reason: "expired" }), executed],
      eth_getTransactionCount: ["0x7", "0x8", "0x9"].map(result),
      eth_getTransactionReceipt: [([transactionHash]) => ({ result: hasExecuted ? { transactionHash, status: "0x1" } : null })],
    });
    await assert.rejects(send(client, payment), { name: "RefusedError" });
    const isFirst = async (call) => (await send(client, call)).transactionHash === keccak256(asked(SEND)[0][0]);
    assert.deepEqual([await isFirst({ ...payment, value: 2n }), await isFirst(payment), await isFirst(payment)], [false, hasExecuted, false]);
  }
});

test("a retry gives the hidden copy's receipt though that copy makes its estimate fail", async () => {
  for (const [failure, name] of [[error(-32000, "insufficient funds"), "RefusedError"], [error(3, "execution reverted", "0x"), "RevertedError"]]) {
    // The copy executes before the retry, during it, or never.
    for (const counts of [["0x8"], ["0x7", "0x8"], []]) {
      const { client, asked } = gateway({
        [SEND]: [tooLow],
        eth_estimateGas: [result("0x5208"), failure],
        eth_getTransactionCount: ["0x7", ...counts].map(result),
        eth_getTransactionReceipt: [([transactionHash]) => ({ result: counts.length ? { transactionHash, status: "0x1" } : null })],
      });
      const pay = () => send(client, { ...payment, gas: undefined }).then((receipt) => receipt.transactionHash, (error) => error.name);
      assert.deepEqual([await pay(), await pay()], ["RefusedError", counts.length ? keccak256(asked(SEND)[0][0]) : name]);
    }
  }
});

test("a retry signs no later nonce while a hidden copy of the refused send may be waiting", async () => {
  // What waits with nonce 7 is the copy, or another transaction, or is refused in the end.
  for (const [count, isCopy, nonces] of [["0x8", true, [7]], ["0x8", false, [7, 8]], ["0x7", false, [7, 7]]]) {
    const [signal, abortAt] = abortable();
    let polls = 0;
    const isWaiting = () => polls < 4;
    function countAt([, tag]) {
      if (tag === "latest" && ++polls === 2) return abortAt(result("0x7"))();
      return { result: !isWaiting() ? count : tag === "pending" && asked(SEND).length ? "0x8" : "0x7" };
    }
    const { client, asked } = gateway({
      [SEND]: [error(-32000, "replacement transaction underpriced"), executed],
      eth_getTransactionCount: [countAt],
      eth_getTransactionReceipt: [([transactionHash]) => ({ result: isCopy && !isWaiting() ? { transactionHash, status: "0x1" } : null })],
    });
    await assert.rejects(send(client, payment), { name: "RefusedError" });
    await assert.rejects(send(client, { ...payment, signal }), { name: "AbortError" });
    const { transactionHash } = await send(client, payment);
    assert.deepEqual(asked(SEND).map(([raw]) => parseTransaction(raw).nonce), nonces);
    assert.equal(transactionHash, keccak256(asked(SEND).at(-1)[0]));
  }
});

test("a fallback's gateway and follower do not add up to a hidden copy that never executed", async () => {
  const found = ([transactionHash]) => ({ result: { transactionHash, status: "0x1" } });
  const ahead = gateway({ [SEND]: [tooLow, executed], eth_getTransactionCount: ["0x7", "0x8"].map(result), eth_getTransactionReceipt: [error(-32603, ""), found] });
  const behind = gateway({ eth_getTransactionReceipt: [result(null)] });
  const client = connect(fallback([ahead.transport, behind.transport]));
  await assert.rejects(send(client, payment), { name: "RefusedError" });
  assert.equal((await send(client, payment)).transactionHash, keccak256(ahead.asked(SEND)[0][0]));
});

test("a follower at a gateway's URL proves neither a drop nor that a hidden copy never executed", async () => {
  const script = {
    eth_getTransactionReceipt: [...Array(3).fill(result(null)), ([transactionHash]) => ({ result: { transactionHash, status: "0x1" } })],
    flotilla_getTransactionStatus: [result({ state: "unknown", searchedThrough: 3 }), state("final")],
  };
  const { client, asked } = gateway({ ...script, [SEND]: [tooLow, executed], eth_getTransactionCount: ["0x7", "0x8"].map(result) });
  await assert.rejects(send(client, payment), { name: "RefusedError" });
  const [[raw]] = asked(SEND);
  assert.equal((await send(client, payment)).transactionHash, keccak256(raw));

  const later = gateway({ ...script, [SEND]: [error(-32601, "")], eth_getTransactionCount: [result("0x8")] });
  assert.equal((await resend(later.client, { raw })).status, "success");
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
  for (const [options, added] of [[{ expiresAtMs: 9 }, 4300n], [{ maxFeePerGas: 1000n }, 2400n]]) {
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

/** Whether a retry gives the receipt of the last of so many refused sends, while a follower still calls its nonce free. */
async function findsHiddenCopy(refusals) {
  const hidden = () => asked(SEND)[refusals - 1] && keccak256(asked(SEND)[refusals - 1][0]);
  const { client, asked } = gateway({
    [SEND]: [tooLow],
    eth_getTransactionReceipt: [([transactionHash]) => ({ result: transactionHash === hidden() ? { transactionHash, status: "0x1" } : null })],
  });
  for (let sent = 0; sent < refusals; sent++) await assert.rejects(send(client, payment), { name: "RefusedError" });
  return send(client, payment).then(({ transactionHash }) => transactionHash === hidden(), () => false);
}

test("a retry gives the hidden copy's receipt though a follower tells it the nonce", async () => assert.ok(await findsHiddenCopy(1)));

test("known issue N685: so it does if the copy is a later retry's", async () => assert.ok(!(await findsHiddenCopy(2)), "N685 no longer shows"));
