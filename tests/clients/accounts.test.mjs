// The modules of contracts/accounts, on unmodified accounts.
// @ts-check

import assert from "node:assert/strict";
import { test } from "node:test";
import { encodeAbiParameters, pad, parseAbi, parseAbiParameters, parseEventLogs, toHex, zeroAddress } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { EXECUTOR, HOOK, VALIDATOR, execute, setUpModular } from "./accounts/modular.mjs";
import { SafeLink, setUpSafes, signed, signedBatch } from "./accounts/safe.mjs";
import { balances, call, chainIds, declaring, deploy, leg, read, revertData, reverted, send, system, twin } from "./contracts.mjs";
import { Counter, FAUCET, calldata, compileFile, connect, failure, newCounter } from "./support.mjs";

/** @import { Hex } from "viem" */
/** @import { Safe } from "./accounts/safe.mjs" */

const CHAINS = [1, 2, 3];
const [ONE, , THREE, FOUR] = chainIds(1, 2, 3, 4);
const accessList = declaring(1, 2, 3, 4);

const stranger = () => privateKeyToAccount(generatePrivateKey());
/** @param {string} text */
const message = (text) => revertData({ abi: parseAbi(["error Error(string)"]) }, "Error", text);
/** @param {number} index @param {Hex} reason */
const legFailed = (index, reason) => revertData(SafeLink, "LegFailed", index, reason);
/** @param {number} chain @param {Hex} to @param {bigint} value */
const pay = (chain, to, value) => leg(chain, { to, value });

const { link, newSafe, allow } = await setUpSafes(CHAINS);
const modular = await setUpModular(CHAINS);
const { operation, handleOps, operate } = modular;

/** @param {number} chain @param {Safe} safe @param {unknown[]} legs */
const run = async (chain, safe, legs, safeTxGas = 0n) => ({ ...(await signed(chain, safe, call(link, "run", legs), safeTxGas)), accessList });

/** A Safe that obeys chain 1 on chain 2, and someone to pay. */
async function linkedSafe() {
  const safe = await newSafe();
  await send(2, await allow(2, safe, 1));
  return { safe, payee: stranger().address };
}

test("a Safe pays from its own funds on two chains with one set of signatures", async () => {
  const { safe, payee } = await linkedSafe();
  const counter = await newCounter(2);

  await send(1, await run(1, safe, [pay(1, payee, 100n), pay(2, payee, 200n), leg(2, { to: counter, data: calldata("add", 5n) })]));

  assert.deepEqual(await balances(CHAINS, payee), [100n, 200n, 0n]);
  assert.deepEqual(await balances(CHAINS, safe.address), [900n, 800n, 1000n]);
  assert.equal(await read(2, { abi: Counter.abi, address: counter }, "count"), 5n);
});

test("one leg of a Safe's payment cannot be sent alone, and none twice", async () => {
  const { safe, payee } = await linkedSafe();
  const legs = [pay(1, payee, 100n), pay(2, payee, 1500n)];
  const payment = await run(1, safe, legs);
  // The far leg lacks funds. The revert publishes the signatures and leaves their nonce unused.
  assert.equal(await reverted(1, payment), legFailed(1, "0x"));
  await send(2, { to: safe.address, value: 2000n });

  for (const alone of legs) {
    // `execTransaction` ends with the signatures: two of 65 bytes, padded to 160.
    const shortened = (await run(1, safe, [alone])).data.slice(0, -320) + payment.data.slice(-320);
    assert.equal(await reverted(1, { ...payment, data: /** @type {Hex} */ (shortened) }), message("GS026"));
  }
  assert.equal(await reverted(2, payment), message("GS026"));
  const arrival = call(link, "arrive", ONE, safe.address, legs[1]);
  const wrongSender = revertData(link, "WrongSender", FAUCET.address);
  assert.equal(await reverted(2, arrival), wrongSender);
  assert.equal(await reverted(1, call(system, "run", [leg(2, arrival)])), wrongSender);
  const crossing = await reverted(1, { ...call(system, "callOn", legs[1].chainId, link.address, arrival.data), accessList });
  assert.equal(crossing.slice(0, 10), wrongSender.slice(0, 10));
  assert.equal(await reverted(1, { ...payment, accessList: [] }), revertData(system, "UndeclaredChain", legs[1].chainId));
  assert.deepEqual(await balances([1, 2], payee), [0n, 0n]);

  // A relayer chooses the gas. Whatever it gives, both legs happen or neither does.
  for (let gas = 60_000n; (await balances([1], payee))[0] === 0n; gas += 15_000n) {
    assert.deepEqual(await balances([2], payee), [0n]);
    assert.ok(gas < 1_000_000n);
    await connect(1, FAUCET).sendTransactionSync({ ...payment, gas, throwOnReceiptRevert: false });
  }
  assert.equal(await reverted(1, payment), message("GS026"));
  assert.deepEqual(await balances([1, 2], payee), [100n, 1500n]);
});

test("a failed leg undoes the others even if the Safe swallows the failure", async () => {
  const { safe, payee } = await linkedSafe();

  const { logs } = await send(1, await run(1, safe, [pay(2, payee, 1n), pay(1, payee, 1n), pay(2, payee, 5000n)], 500_000n));

  assert.equal(parseEventLogs({ abi: safe.abi, eventName: "ExecutionFailure", logs }).length, 1);
  assert.deepEqual(await balances([1, 2], payee), [0n, 0n]);
});

test("a Safe obeys only the chains that it allowed, while the module is enabled", async () => {
  const { safe, payee } = await linkedSafe();
  /** @param {number} from @param {number} to */
  const refusal = async (from, to) => reverted(from, await run(from, safe, [pay(to, payee, 1n)]));

  assert.equal(await refusal(3, 2), legFailed(0, revertData(link, "NotAllowed", THREE)));
  assert.equal(await refusal(1, 3), legFailed(0, revertData(link, "NotAllowed", ONE)));
  assert.equal(await refusal(1, 4), legFailed(0, revertData(link, "NoModuleOn", FOUR)));
  await send(2, await allow(2, safe, 3));
  assert.equal(await refusal(1, 2), legFailed(0, revertData(link, "NotAllowed", ONE)));
  await send(2, await signed(2, safe, call(safe, "disableModule", `0x${"1".padStart(40, "0")}`, link.address)));
  assert.equal(await refusal(3, 2), legFailed(0, revertData(link, "Lapsed")));
});

test("a Safe cannot allow a chain where its address has other owners, or none yet", async () => {
  const safe = await newSafe([1, 2]);
  await send(1, await signed(1, safe, call(safe, "changeThreshold", 1n)));

  assert.equal(await reverted(2, await allow(2, safe, 1)), revertData(link, "OtherOwnersOn", ONE));
  assert.equal(await reverted(2, await allow(2, safe, 3)), revertData(link, "OtherOwnersOn", THREE));
  assert.equal(await reverted(2, await allow(2, safe, 4)), revertData(link, "NoModuleOn", FOUR));
});

test("an owner removed on one chain cannot return through another", async () => {
  const { safe, payee } = await linkedSafe();
  const [[kept, removed], added] = [safe.owners, stranger()];
  const swap = call(safe, "swapOwner", kept.address, removed.address, added.address);
  const renewed = { ...safe, owners: [kept, added] };

  await send(2, await signed(2, safe, swap));
  assert.equal(await reverted(1, await run(1, safe, [pay(2, payee, 1n)])), legFailed(0, revertData(link, "OwnersChanged")));

  await send(1, await signed(1, safe, swap));
  await send(2, await allow(2, renewed, 1));
  await send(1, await run(1, renewed, [pay(2, payee, 1n)]));
  assert.deepEqual(await balances([2], payee), [1n]);
});

/** Has the Safe on chain 2 call itself. @param {Safe} safe @param {string} name @param {unknown[]} args */
const configure = async (safe, name, ...args) => send(2, await signed(2, safe, call(safe, name, ...args)));

/** The same by a module's call. @param {Safe} safe @param {string} name @param {unknown[]} args */
const asModule = (safe, name, ...args) => send(2, call(safe, "execTransactionFromModule", safe.address, 0n, call(safe, name, ...args).data, 0));

/** A linked Safe whose guards on chain 2 are the link, and which has a second module there. */
async function guardedSafe() {
  const safe = await newSafe([1, 2]);
  await configure(safe, "setGuard", link.address);
  await configure(safe, "setModuleGuard", link.address);
  await configure(safe, "enableModule", FAUCET.address);
  await send(2, await allow(2, safe, 1));
  return { safe, payee: stranger().address };
}

test("a Safe's link lasts through the transactions that it guards", async () => {
  const { safe, payee } = await guardedSafe();
  for (let round = 0; round < 3; round++) {
    await send(2, await signed(2, safe, { to: payee, value: 1n }));
    await asModule(safe, "changeThreshold", 2n);
    await send(2, await signedBatch(2, safe, [{ to: payee, data: "0x01" }, { to: payee }]));
    await send(1, await run(1, safe, [pay(2, payee, 10n)]));
  }
  assert.deepEqual(await balances([2], payee), [33n]);
});

/** @param {Safe} safe */
async function lowerAndRaise(safe) {
  await configure(safe, "changeThreshold", 1n);
  await configure({ ...safe, owners: safe.owners.slice(1) }, "changeThreshold", 2n);
}

/** @type {[string, typeof linkedSafe, (safe: Safe) => Promise<unknown>][]} */
const UNDONE = [
  ["with no guard", linkedSafe, lowerAndRaise],
  ["under the guard", guardedSafe, lowerAndRaise],
  ["while the guard was off", guardedSafe, async (safe) => {
    await configure(safe, "setGuard", zeroAddress);
    await lowerAndRaise(safe);
    await configure(safe, "setGuard", link.address);
    await configure(safe, "changeThreshold", 2n);
  }],
  ["by a module", guardedSafe, async (safe) => {
    await asModule(safe, "changeThreshold", 1n);
    await asModule(safe, "changeThreshold", 2n);
  }],
  ["by a module that took its guard off", guardedSafe, async (safe) => {
    await asModule(safe, "setModuleGuard", zeroAddress);
    await asModule(safe, "changeThreshold", 1n);
    await asModule(safe, "changeThreshold", 2n);
    await asModule(safe, "setModuleGuard", link.address);
  }],
];
for (const [how, linked, changeAndUndo] of UNDONE) {
  test(`a change of owners that is undone ${how} does not bring a link back`, async () => {
    const { safe, payee } = await linked();
    await changeAndUndo(safe);
    assert.equal(await reverted(1, await run(1, safe, [pay(2, payee, 1n)])), legFailed(0, revertData(link, "Lapsed")));

    await send(2, await allow(2, safe, 1));
    await send(1, await run(1, safe, [pay(2, payee, 1n)]));
    assert.deepEqual(await balances([2], payee), [1n]);
  });
}

test("a change of owners that is undone within one batch ends the link", async () => {
  const { safe, payee } = await guardedSafe();
  await send(2, await signedBatch(2, safe, [1n, 2n].map((threshold) => call(safe, "changeThreshold", threshold))));
  assert.equal(await reverted(1, await run(1, safe, [pay(2, payee, 1n)])), legFailed(0, revertData(link, "Lapsed")));
});

test("a link that was disabled stays cut when it is enabled again", async () => {
  const { safe, payee } = await guardedSafe();
  await configure(safe, "disableModule", FAUCET.address, link.address);
  await configure(safe, "enableModule", link.address);
  assert.equal(await reverted(1, await run(1, safe, [pay(2, payee, 1n)])), legFailed(0, revertData(link, "Lapsed")));
});

test("a Safe cannot allow a chain while the link cannot see its other modules", async () => {
  const safe = await newSafe([1, 2]);
  await configure(safe, "enableModule", FAUCET.address);
  assert.equal(await reverted(2, await allow(2, safe, 1)), revertData(link, "ModulesUnwatched"));
});

test("a Safe whose fallback handler is the link gives it no orders, so a stranger cannot", async () => {
  const { safe, payee } = await guardedSafe();
  await configure(safe, "setFallbackHandler", link.address);
  const refused = revertData(link, "IsFallbackHandler");

  for (const { data } of [call(link, "run", [pay(2, payee, 1000n)]), call(link, "allow", [ONE])]) {
    assert.equal(await reverted(2, { to: safe.address, data, accessList }), refused);
  }
  assert.equal(await reverted(1, await run(1, safe, [pay(2, payee, 1n)])), legFailed(0, revertData(link, "Lapsed")));
  assert.deepEqual(await balances([1, 2], safe.address), [1000n, 1000n]);

  await configure(safe, "setFallbackHandler", zeroAddress);
  await send(2, await allow(2, safe, 1));
  await send(1, await run(1, safe, [pay(2, payee, 1n)]));
  assert.deepEqual(await balances([2], payee), [1n]);
});

test("a stranger cannot bring a link back by posing as the guard, through the fallback handler", async () => {
  const { safe, payee } = await linkedSafe();
  await configure(safe, "setFallbackHandler", link.address);
  const { data } = call(link, "checkTransaction", zeroAddress, 0n, "0x", 0, 0n, 0n, 0n, zeroAddress, zeroAddress, "0x", zeroAddress);
  await send(2, { to: safe.address, data });
  assert.equal(await reverted(1, await run(1, safe, [pay(2, payee, 1n)])), legFailed(0, revertData(link, "Lapsed")));
});

test("a leg with calldata fails if its target has no code and is no precompile", async () => {
  const { safe, payee } = await linkedSafe();
  for (const chain of [1, 2]) {
    const lost = leg(chain, { to: payee, value: 1n, data: calldata("add", 5n) });
    assert.equal(await reverted(1, await run(1, safe, [lost])), legFailed(0, revertData(system, "NoCode", lost.chainId, payee)));
    await send(1, await run(1, safe, [leg(chain, { to: toHex(4, { size: 20 }), data: "0x01" })]));
  }
});

test("an account's constructor can allow only its own chain and those where the account is", async () => {
  const { EarlyAccount } = compileFile("accounts/Accounts.sol");
  const { creation } = twin(EarlyAccount, [modular.link.address, ONE]);
  await assert.rejects(send(2, { ...creation, accessList }), /revert/i);
  await send(1, creation);
  await send(2, { ...creation, accessList });
});

test("the module refuses an address that does not commit to its code", async () => {
  assert.equal((await failure(1, "eth_call", { data: SafeLink.bytecode })).data, revertData(link, "NotFromFactory"));
});

for (const kind of /** @type {const} */ (["ERC-7579", "EIP-7702"])) {
  test(`an ${kind} account pays on two chains, both or neither, with sponsored gas`, async () => {
    const [account, payee] = [await modular.newAccount(kind), stranger().address];
    /** @param {bigint} far */
    const payment = (far) => call(modular.link, "run", [pay(1, payee, 100n), pay(2, payee, far)]);
    const notAllowed = legFailed(1, revertData(link, "NotAllowed", ONE));
    assert.equal(await operate(1, account, modular.install(account)), undefined);
    assert.equal(await operate(1, account, payment(200n)), notAllowed);
    assert.equal(await operate(2, account, modular.install(account, 1)), revertData(modular.link, "NotHook"));
    assert.equal(await operate(2, account, modular.hook(account)), undefined);
    assert.equal(await operate(2, account, modular.install(account, 1)), undefined);
    assert.equal(await operate(1, account, payment(5000n)), legFailed(1, revertData(account, "FailedCall")));

    const whole = await operation(1, account, payment(200n));
    const { callData } = await operation(1, account, call(modular.link, "run", [pay(2, payee, 200n)]));
    const badSignature = revertData(modular.entryPoint, "FailedOp", 0n, "AA24 signature error");
    assert.equal(await reverted(1, handleOps({ ...whole, callData })), badSignature);
    assert.equal(await reverted(2, handleOps(whole)), badSignature);
    assert.deepEqual(await balances([1, 2], payee), [0n, 0n]);

    await send(1, handleOps(whole));
    assert.equal(await reverted(1, handleOps(whole)), revertData(modular.entryPoint, "FailedOp", 0n, "AA25 invalid account nonce"));
    assert.deepEqual(await balances([1, 2], payee), [100n, 200n]);
    assert.deepEqual(await balances([1, 2], account.address), [900n, 800n]);

    // Installing it again does not bring back what was allowed.
    assert.equal(await operate(2, account, call(account, "uninstallModule", EXECUTOR, modular.link.address, "0x")), undefined);
    assert.equal(await operate(2, account, modular.install(account)), undefined);
    assert.equal(await operate(1, account, payment(200n)), notAllowed);
  });
}

test("an ERC-7579 account's link lapses at whatever may change its owners, and at nothing else", async () => {
  const [account, payee] = [await modular.newAccount("ERC-7579"), stranger().address];
  const [owners, counter] = [await deploy([2], compileFile("accounts/Accounts.sol").Owners), await newCounter(2)];
  /** @param {number} chain @param {import("./contracts.mjs").Call} request */
  const must = async (chain, request) => assert.equal(await operate(chain, account, request), undefined);
  /** @param {import("./contracts.mjs").Call[]} calls */
  const batch = (...calls) =>
    call(account, "execute", pad("0x01", { dir: "right" }), encodeAbiParameters(parseAbiParameters("(address, uint256, bytes)[]"), [calls.map(({ to, data = "0x" }) => /** @type {const} */ ([to, 0n, data]))]));
  const [payment, removal] = [call(modular.link, "run", [pay(2, payee, 1n)]), call(owners, "setOwner", payee)];
  await must(1, modular.install(account));
  const allowing = call(modular.link, "allow", [ONE]);
  await must(2, modular.hook(account));
  await must(2, batch(removal, modular.install(account, 1)));

  const changes = [
    // An account need not report a validator that is built into it.
    removal,
    call(account, "installModule", VALIDATOR, owners.address, "0x"),
    removal,
    execute(account, removal),
    batch({ to: payee }, removal),
    batch(allowing, removal),
    call(account, "uninstallModule", VALIDATOR, owners.address, "0x"),
  ];
  for (const change of changes) {
    await must(2, { to: payee, value: 1n });
    await must(2, { to: counter, data: calldata("add", 1n) });
    await must(1, payment);
    await must(2, change);
    assert.equal(await operate(1, account, payment), legFailed(0, revertData(link, "Lapsed")));
    await must(2, batch(removal, allowing));
  }
  await must(2, call(account, "uninstallModule", HOOK, modular.link.address, "0x"));
  assert.equal(await operate(1, account, payment), legFailed(0, revertData(link, "NotAllowed", ONE)));
  assert.deepEqual(await balances([2], payee), [14n]);
});

test("an ERC-7579 account that hides executions from its hook obeys no other chain", async () => {
  const [account, payee] = [await modular.newAccount("ERC-7579", compileFile("accounts/Accounts.sol").ForgetfulAccount), stranger().address];
  assert.equal(await operate(1, account, modular.install(account)), undefined);
  assert.equal(await operate(2, account, modular.hook(account)), undefined);
  assert.equal(await operate(2, account, modular.install(account, 1)), undefined);

  assert.equal(await operate(1, account, call(modular.link, "run", [pay(2, payee, 1n)])), legFailed(0, revertData(modular.link, "HookSkipped")));
  assert.deepEqual(await balances([2], payee), [0n]);
});
