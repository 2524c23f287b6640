// Stock tools that cannot add an access list cross chains after one `declare`, and not before. declare.test.mjs has viem.
// @ts-check

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { http } from "viem";
import { createBundlerClient } from "viem/account-abstraction";
import { generatePrivateKey, privateKeyToAddress } from "viem/accounts";
import { setUpModular } from "./accounts/modular.mjs";
import { setUpSafes, signed } from "./accounts/safe.mjs";
import { balances, call, chainIds, leg, read, revertData, send, system } from "./contracts.mjs";
import { Counter, FAUCET, chainId, connect, httpUrl, newCounter, newUser, reached, rpc } from "./support.mjs";
import { PACKAGES, project, start } from "./tools/process.mjs";

/** @import { Hex } from "viem" */
/** @typedef {Awaited<ReturnType<typeof newUser>>} User */

const UNDECLARED = new RegExp(`chain ${chainId(2)} is not declared`);

/** @param {User} user @param {number[]} chains */
const declare = ({ client }, ...chains) =>
  client.sendTransactionSync({ ...call(system, "declare", chainIds(...chains)), throwOnReceiptRevert: true });
/** @param {Hex} address */
const farCount = (address) => read(2, { abi: Counter.abi, address }, "count");
/** @param {Hex} to */
const payments = (to) => [leg(1, { to, value: 100n }), leg(2, { to, value: 200n })];
const stranger = () => privateKeyToAddress(generatePrivateKey());

test("Hardhat Ignition", async () => {
  const [user, far, cwd] = [await newUser(1), await newCounter(2), project("ignition")];
  writeFileSync(join(cwd, "Counter.json"), JSON.stringify({ ...Counter, contractName: "Counter", sourceName: "Counter.sol", linkReferences: {} }));
  const env = { RPC_URL: httpUrl(1), KEY: user.key, FAR_CHAIN: `${chainId(2)}`, FAR_COUNTER: far, HARDHAT_IGNITION_CONFIRM_DEPLOYMENT: "false" };
  const ignite = () => start(["deploy.js"], { cwd, env }).finished();
  const refused = await ignite();
  assert.match(refused.output, UNDECLARED);
  assert.equal(await farCount(far), 0n);

  // Ignition refuses to start until the account's last transaction is confirmed.
  await reached("latest", (await declare(user, 2)).blockNumber);
  const { code, output } = await ignite();

  assert.equal(code, 0, output);
  assert.equal(await farCount(far), 2n);
});

test("a Safe's relayer", async () => {
  const { link, newSafe, allow } = await setUpSafes([1, 2]);
  const [safe, relayer, payee] = [await newSafe(), await newUser(1), stranger()];
  await send(2, await allow(2, safe, 1));
  const payment = await signed(1, safe, call(link, "run", payments(payee)));
  await assert.rejects(relayer.client.sendTransactionSync(payment), UNDECLARED);

  await declare(relayer, 2);
  await relayer.client.sendTransactionSync(payment);

  assert.deepEqual(await balances([1, 2], payee), [100n, 200n]);
});

/** @param {import("node:test").TestContext} t @param {Hex} entryPoint @param {User} executor */
async function startAlto(t, entryPoint, executor) {
  const options = {
    "rpc-url": httpUrl(1),
    entrypoints: entryPoint,
    "executor-private-keys": executor.key,
    "utility-private-key": (await newUser(1)).key,
    // Safe mode needs a JavaScript tracer.
    "safe-mode": false,
    "public-client-log-level": "error",
    port: 0,
    json: true,
  };
  const alto = start([join(PACKAGES, "@pimlico/alto/esm/cli/alto.js"), ...Object.entries(options).map(([name, value]) => `--${name}=${value}`)]);
  t.after(alto.stop);
  const [, port] = await alto.printed(/listening at http:\/\/[\d.]+:(\d+)/);
  return { ...alto, bundler: createBundlerClient({ client: connect(1, FAUCET), transport: http(`http://127.0.0.1:${port}`), pollingInterval: 100 }) };
}

test("the Alto bundler, with gas paid by a sponsor", async (t) => {
  const { entryPoint, sponsor, link, newAccount, hook, install, smartAccount, operate } = await setUpModular([1, 2]);
  const [undeclared, declared] = [await newUser(1), await newUser(1)];
  await declare(declared, 2, 3, 4);
  const { bundler } = await startAlto(t, entryPoint.address, declared);

  /** @param {"ERC-7579" | "EIP-7702"} kind */
  async function payment(kind) {
    const [account, payee] = [await newAccount(kind), stranger()];
    assert.equal(await operate(1, account, install(account)), undefined);
    assert.equal(await operate(2, account, hook(account)), undefined);
    assert.equal(await operate(2, account, install(account, 1)), undefined);
    return { payee, operation: { account: await smartAccount(1, account), calls: [call(link, "run", payments(payee))], paymaster: sponsor.address } };
  }

  for (const kind of /** @type {const} */ (["ERC-7579", "EIP-7702"])) {
    const { payee, operation } = await payment(kind);
    const deposit = await read(1, entryPoint, "balanceOf", sponsor.address);

    const { success, actualGasCost } = await bundler.waitForUserOperationReceipt({ hash: await bundler.sendUserOperation(operation) });

    assert.ok(success && actualGasCost > 0n);
    assert.deepEqual(await balances([1, 2], payee), [100n, 200n]);
    assert.deepEqual(await balances([1, 2], operation.account.address), [900n, 800n]);
    assert.equal(await read(1, entryPoint, "balanceOf", sponsor.address), deposit - actualGasCost);
  }

  const [other, { payee, operation }] = [await startAlto(t, entryPoint.address, undeclared), await payment("ERC-7579")];
  await other.bundler.sendUserOperation(operation);
  const [, bundle] = await other.printed(/"transactionHash":"(0x\w+)".*Processing reverted bundle/);
  assert.equal((await rpc(1, "debug_traceTransaction", bundle, { tracer: "callTracer" })).output, revertData(system, "UndeclaredChain", chainId(2)));
  assert.deepEqual(await balances([1, 2], payee), [0n, 0n]);
});
