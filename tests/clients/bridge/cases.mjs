// They run in order, and the last two end the network.
// @ts-check

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { cpSync, existsSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { decodeAbiParameters, decodeFunctionData, keccak256, parseEther, toFunctionSelector, toHex } from "viem";
import { call, declaring, system } from "../contracts.mjs";
import { FAUCET, GATEWAY, ask, chainId, connect, eventually, reached, rpc } from "../support.mjs";
import { pidsOf } from "../tools/operator.mjs";
import { survivesFaults } from "./faults.mjs";
import { BINARY, COIN, DEPOSIT, DIR, Refuser, Token, allDelivered, anvil, attested, balance, bridge, config, contract, deposit, ethereum, faultyNode, flotilla, listToken, messages, mined, newKey, newestFollower, ownerKey, paidOnce, portal, without } from "./network.mjs";
import { checkpoint, claim, pass, takesPayments, wait } from "./waits.mjs";

const ETHER = parseEther("1");
const first = connect(1, FAUCET);
const isOld = config.version === 2;

/** @param {string} functionName @param {unknown[]} args */
const callBridge = (functionName, ...args) => first.writeContractSync({ address: bridge.address, abi: bridge.abi, functionName, args });

/** An unsigned exit from chain 20, in the one form that counts. @param {string} to @param {number} nonce */
function exitOfOneWei(to, nonce) {
  const inner = call(bridge, "withdraw", COIN, 1n, to).data;
  return { ...call(system, "callOn", chainId(1), bridge.address, inner), chainId: chainId(20), nonce, value: 1n, gas: 2_000_000n, maxFeePerGas: 10n ** 8n, accessList: declaring(1) };
}

/** @param {string} dir @param {string} key @param {string} node */
function deploying(dir, key, node, coin = 1000) {
  const attesters = [1, 2, 3, 4, 5].flatMap((number) => ["--attester", `${toHex(number, { size: 20 })}=${config.attesters[0]}`]);
  const terms = ["--owner", FAUCET.address, "--daily-cap", ETHER, "--genesis-coin", coin, "--chains", 2, ...attesters];
  return ["bridge", "deploy", "--dir", dir, "--key", key, "--ethereum", node, "--gateway", GATEWAY, ...terms];
}

/**
 * Kills a command as its transaction reaches the node, and gives that transaction, which the anvil has not seen.
 * @param {import("node:test").TestContext} t @param {(node: string) => unknown[]} command @param {string} [price]
 * @returns {Promise<string>}
 */
async function killedAsItSends(t, command, price) {
  let raw = "";
  const node = await faultyNode(t, (method, params) => {
    if (method === "eth_gasPrice") return price;
    if (method !== "eth_sendRawTransaction") return undefined;
    [raw] = params;
    return run.child.kill("SIGKILL");
  });
  /** @type {import("node:child_process").PromiseWithChild<unknown>} */
  const run = promisify(execFile)(BINARY, command(node).map(String));
  await assert.rejects(run, { signal: "SIGKILL" });
  return raw;
}

test("the example deposits, trades across three chains and withdraws", async () => {
  const { stdout } = await promisify(execFile)(process.execPath, [join(import.meta.dirname, "../../../examples/bridge/main.mjs"), GATEWAY], { timeout: 600_000 });
  assert.match(stdout, /withdrew 0.9 ETH/);
});

test("the portal's assets equal what is bridged and owed, through kills and reorgs of both sides", survivesFaults);

test("attesters sign only what Ethereum has finalized and Flotilla has made final", async () => {
  const { blockNumber } = await deposit(COIN, 1n, 2, FAUCET.address);
  const count = await portal.read("queueLength");
  await eventually(() => attested(`queue/${count}`));
  assert.ok(BigInt((await anvil("eth_getBlockByNumber", "finalized", false)).number) >= BigInt(blockNumber));
  const { openSlot } = await rpc(1, "flotilla_getStatus");
  await eventually(() => attested(`checkpoint/${openSlot}`));
  assert.equal((await rpc(1, "flotilla_getSlot", toHex(openSlot))).state, "final");
});

test("a delivery that fails is a credit, and blocks nobody", async () => {
  const [{ address }, index] = [await newKey(), await portal.read("queueLength")];
  for (const chain of [1, 5]) {
    const { contractAddress } = await connect(chain, FAUCET).sendTransactionSync({ data: Refuser.bytecode });
    await deposit(COIN, 3n, chain, contractAddress ?? assert.fail());
  }
  await deposit(COIN, 4n, 5, address);
  await allDelivered();
  assert.equal(await balance(5, COIN, address), 4n);
  for (const credit of [index, index + 1n]) {
    const [, , count] = await bridge.read("summary");
    await callBridge("sendBack", credit);
    assert.deepEqual(await bridge.read("withdrawals", [count]), [COIN, FAUCET.address, 3n]);
  }
});

test("a key gets its own deposit and a credit that it demands, whatever its delegate does", async () => {
  for (const chain of [1, 6]) {
    const [{ account, address, flags }, client] = [await newKey(), connect(chain, FAUCET)];
    const { contractAddress } = await client.sendTransactionSync({ data: Refuser.bytecode });
    const authorization = await account.signAuthorization({ address: contractAddress ?? assert.fail(), chainId: chainId(chain), nonce: 0 });
    await client.sendTransactionSync({ to: FAUCET.address, authorizationList: [authorization] });
    const credit = await portal.read("queueLength");
    await deposit(COIN, 3n, chain, address);
    await flotilla(...DEPOSIT, "--chain", chain, "--amount", 4, ...flags);
    await allDelivered();
    assert.equal(await balance(chain, COIN, address), 4n);
    await mined(await ethereum.sendTransaction({ ...call(portal, "exit", toHex(credit, { size: 32 })), account }));
    await allDelivered();
    assert.equal(await balance(chain, COIN, address), 7n);
  }
});

test("no recipient's code holds up a batch", async () => {
  const [{ address }, client, index] = [await newKey(), connect(5, FAUCET), await portal.read("queueLength")];
  await client.sendTransactionSync(call(system, "open", chainId(50), address));
  // It crosses to a chain that no deposit names.
  const recipients = [await contract(client, system.address, system.abi).read("proxyOf", [chainId(50), address])];
  // Dependent cold reads for ever, a busy loop, and 200 KB of revert data.
  for (const code of ["5f5b80540160010160015600", "5b5f56", "62030d405ffd"]) {
    recipients.push((await client.sendTransactionSync({ data: `0x7f${code.padEnd(64, "0")}5f5260205ff3` })).contractAddress);
  }
  await without(["relayer"], async () => {
    for (const to of [...recipients, address]) await deposit(COIN, 9n, 5, to);
    await eventually(() => attested(`queue/${index + 5n}`));
  });
  await allDelivered();
  await eventually(() => balance(50, COIN, address));
  assert.deepEqual([await balance(50, COIN, address), await balance(5, COIN, address)], [9n, 9n]);
  for (const offset of [1n, 2n, 3n]) assert.equal((await bridge.read("credits", [index + offset]))[4], 9n);
});

test("a recipient that has code is paid in a transaction of its own", async () => {
  for (const chain of [1, 6]) {
    const to = (await connect(chain, FAUCET).sendTransactionSync({ data: "0x60015ff3" })).contractAddress ?? assert.fail();
    const [index, fromBlock] = [await portal.read("queueLength"), await first.getBlockNumber()];
    await deposit(COIN, 8n, chain, to);
    /** @param {string} eventName */
    const logged = async (eventName) => (await first.getContractEvents({ address: bridge.address, abi: bridge.abi, eventName, args: { index }, fromBlock }))[0];
    const [paid, taken] = [await eventually(() => logged("Delivered")), await logged("Credited")];
    assert.ok(taken && taken.transactionHash !== paid.transactionHash, "taking the message ran its code");
    assert.equal(await balance(chain, COIN, to), 8n);
  }
});

test("a credit's recipient gets over 250,000 gas, though its payment declares 64 chains", async () => {
  for (const chain of [1, 6]) {
    const client = connect(chain, FAUCET);
    // It stores the gas that it gets.
    const address = (await client.sendTransactionSync({ data: "0x625a5f555f526003601df3" })).contractAddress ?? assert.fail();
    await deposit(COIN, 8n, chain, address);
    const gas = await eventually(async () => Number(await client.getStorageAt({ address, slot: "0x0" })));
    assert.ok(gas > 250_000, `it got ${gas} gas on chain ${chain}`);
  }
});

test("no checkpoint serves an exit that is ignored", async () => {
  const [{ account, flags }, { address: to }] = [await newKey(), await newKey()];
  await flotilla(...DEPOSIT, "--chain", 20, "--amount", ETHER, ...flags);
  await allDelivered();
  const before = await balance(0, COIN, to);
  /** @param {string[]} more */
  const withdraw = (...more) => flotilla("bridge", "withdraw", "--chain", 20, "--amount", 1000, "--to", to, ...flags, ...more);
  const hashes = [await withdraw()];

  // This test is now the relayer, and does everything but send the exit.
  await without(["relayer"], async () => {
    // None of these can run, so none may count as owed.
    const exact = exitOfOneWei(to, 1);
    const changes = [{ nonce: 0 }, { nonce: 9 }, { maxFeePerGas: 1n }, { gas: 21_000n }, { chainId: 1 }, { chainId: chainId(21), nonce: 0 }];
    const unrunnable = ["0x02ff", ...(await Promise.all(changes.map((change) => account.signTransaction({ ...exact, ...change }))))];
    for (const raw of unrunnable) await portal.write("exit", [raw]);

    const [count, forcing] = [(await messages()).length, withdraw("--force")];
    const queue = await eventually(() => messages().then((all) => all.length > count && all));
    hashes.push(keccak256(queue[count].data));
    await assert.rejects(flotilla("bridge", "withdraw", "--force", "--chain", 20, "--amount", 7, ...flags), new RegExp(`${hashes[1]} on that chain has yet to run`));
    const { blockNumber } = await callBridge("deliver", queue.slice(-1 - unrunnable.length), (await eventually(() => attested(`queue/${queue.length}`))).signatures);
    // An old portal takes a checkpoint that owes an exit only on that exit's first day.
    await (isOld ? pass(10) : wait(1));
    const { statement, signatures } = await eventually(() => attested(`checkpoint/${blockNumber}`));
    const post = portal.abi.find((item) => item.type === "function" && item.name === "post");
    /** @param {import("viem").Hex} encoded */
    const decoded = (encoded) => decodeAbiParameters(post?.type === "function" ? post.inputs.slice(0, 1) : [], encoded)[0];
    await portal.write("post", [decoded(statement), signatures]);
    assert.deepEqual((await portal.read("checkpoints", [await portal.read("lastCheckpoint")])).slice(1, 3), [queue.length, queue.length - 1].map(BigInt));
    assert.equal(await forcing, hashes[1]);
    if (!isOld) return;
    await wait(1);
    const late = await eventually(() => attested(`checkpoint/${blockNumber + 1n}`));
    await assert.rejects(portal.read("post", [decoded(late.statement), late.signatures]), new RegExp(`Overdue.*\\s+\\(${queue.length - 1}\\)`));
  });
  await eventually(takesPayments);
  for (const hash of hashes) await claim(hash, flags);
  assert.equal(await balance(0, COIN, to), before + 2000n);
  await assert.rejects(flotilla("bridge", "claim", hashes[1], ...flags), /AlreadyPaid/);
});

test("a forced withdrawal fails if an exit with its nonce is posted after its first look", async (t) => {
  const { account, address, flags } = await newKey();
  await deposit(COIN, ETHER, 20, address);
  await allDelivered();
  const rival = await account.signTransaction(exitOfOneWei(address, 0));
  const node = await faultyNode(t, async (method) => {
    if (method === "eth_estimateGas") await portal.write("exit", [rival]);
  });
  const forcing = flotilla("bridge", "withdraw", "--force", "--chain", 20, "--amount", 7, "--ethereum", node, ...flags);
  await assert.rejects(forcing, new RegExp(`${keccak256(rival)} on that chain has yet to run`));
  await eventually(() => rpc(20, "eth_getTransactionReceipt", keccak256(rival)));
});

test("a signer takes back a withdrawal that its recipient refuses", async () => {
  const [user, stranger, { address: to }] = [await newKey(), await newKey(), await newKey()];
  await anvil("anvil_setCode", to, "0x5f5ffd");
  await deposit(COIN, ETHER, 4, user.address);
  await allDelivered();
  const hash = await flotilla("bridge", "withdraw", "--chain", 4, "--amount", ETHER / 2n, "--to", to, ...user.flags);
  await assert.rejects(claim(hash, user.flags), /FailedCall/);
  await assert.rejects(claim(hash, ["--take-back", ...stranger.flags]), /NotAllowed/);
  const before = await balance(0, COIN, user.address);
  assert.match(`${await claim(hash, ["--take-back", ...user.flags])}`, /refused by its recipient/);
  assert.ok((await balance(0, COIN, user.address)) - before > parseEther("0.49"));
  await assert.rejects(claim(hash, ["--take-back", ...user.flags]), /AlreadyPaid/);
});

test("the base fee cannot rise above what an exit offers", async () => {
  await assert.rejects(flotilla("params", "set", "--dir", DIR, "base_fee=100000001"), /at most 100000000 wei/);
});

test("outside test networks, a genesis may have only the coin that its portal backs", async () => {
  const [{ address, file }, dir] = [await newKey(), join(DIR, "../planned")];
  await flotilla(...deploying(dir, file, config.ethereum));
  const [machines, alloc] = [join(dir, "machines.toml"), join(dir, "alloc.json")];
  writeFileSync(machines, Array.from({ length: 16 }, (_, at) => `[[machine]]\nhost = "127.0.0.${at + 1}"\ncores = 4\nmemory_gib = 16\n`).join(""));
  /** @param {number} balance on each chain */
  function plan(balance, chains = 2) {
    writeFileSync(alloc, JSON.stringify({ [address]: { balance } }));
    return flotilla("plan", machines, "--dir", dir, "--chains", chains, "--alloc", alloc, "--bridge", "--no-archive");
  }
  await assert.rejects(plan(501), /add up to 1002 wei, but the portal backs only 1000/);
  await assert.rejects(plan(1, 3), /deployed for --chains 2/);
  await plan(500);
});

test("a portal outside a local test chain needs a trustee, and time for vetoes", { skip: isOld && "an old one has neither" }, async (t) => {
  const [{ file }, dir] = [await newKey(), join(DIR, "../untrusted")];
  const mainnet = await faultyNode(t, (method) => (method === "eth_chainId" ? "0x1" : assert.fail()));
  await assert.rejects(flotilla(...deploying(dir, file, mainnet)), /give --trustee/);
  const trustee = toHex(7, { size: 20 });
  await assert.rejects(flotilla(...deploying(dir, file, mainnet), "--trustee", trustee, "--delay-s", 599), /at least 600/);
  for (const it of [FAUCET.address, toHex(5, { size: 20 })]) await assert.rejects(flotilla(...deploying(dir, file, mainnet), "--trustee", it), /gains from a freeze/);
  const address = /** @type {import("viem").Hex} */ (await flotilla(...deploying(dir, file, config.ethereum), "--trustee", trustee));
  assert.equal(await contract(ethereum, address, portal.abi).read("trustee"), trustee);
});

test("a command pays once", async (t) => {
  const { account, address, file, flags } = await newKey();
  const sent = async () => Number(await anvil("eth_getTransactionCount", address, "pending"));
  /** @param {string} dir */
  const backing = (dir) => balance(0, COIN, JSON.parse(readFileSync(join(dir, "bridge.json"), "utf8")).portal);
  /** @param {string} node */
  const depositing = (node, amount = 5) => [...DEPOSIT, "--chain", 2, "--amount", amount, "--ethereum", node, ...flags];

  await t.test("though polls fail and the node loses its transaction", async (t) => {
    const [dir, before, failing] = [join(DIR, "../flaky"), await sent(), new Set(["eth_sendRawTransaction", "eth_getTransactionReceipt"])];
    await flotilla(...deploying(dir, file, await faultyNode(t, (method) => assert.ok(!failing.delete(method)))));
    assert.deepEqual([await sent(), await backing(dir)], [before + 1, 1000n]);
  });

  await t.test("though it is killed and run again", async (t) => {
    const [dir, before] = [join(DIR, "../killed"), await sent()];
    await anvil("eth_sendRawTransaction", await killedAsItSends(t, (node) => deploying(dir, file, node)));
    await assert.rejects(flotilla(...deploying(dir, file, config.ethereum, 999)), /an earlier deployment/);
    await flotilla(...deploying(dir, file, config.ethereum));
    await anvil("eth_sendRawTransaction", await killedAsItSends(t, depositing));
    const message = await flotilla(...depositing(config.ethereum));
    assert.deepEqual([await sent(), await backing(dir)], [before + 2, 1000n]);
    assert.equal(Number(await flotilla(...depositing(config.ethereum))), Number(message) + 1);
  });

  await t.test("though fees rise, or another transaction takes its nonce", async (t) => {
    const before = await sent();
    await killedAsItSends(t, depositing, "0x0");
    await flotilla(...depositing(config.ethereum));
    await killedAsItSends(t, depositing);
    await flotilla(...depositing(config.ethereum, 6));
    await eventually(async () => Number(await anvil("eth_getTransactionCount", address, "finalized")) === before + 2);
    await assert.rejects(flotilla(...depositing(config.ethereum)), /will never run/);
    await flotilla(...depositing(config.ethereum));
    assert.equal(await sent(), before + 3);
  });

  await t.test("though its key cannot afford a version that a short rise in fees made", async (t) => {
    const before = await sent();
    await killedAsItSends(t, depositing);
    await killedAsItSends(t, depositing, toHex(ETHER));
    await flotilla(...depositing(config.ethereum));
    assert.equal(await sent(), before + 1);
  });

  await t.test("though its token's approval was undone", async (t) => {
    const token = await listToken(0);
    await mined(await ethereum.sendTransaction(call({ abi: Token.abi, address: token }, "mint", address, 5n)));
    /** @param {string} node */
    const command = (node) => [...depositing(node), "--token", token];
    /** @param {bigint} amount */
    const approve = async (amount) => mined(await ethereum.sendTransaction({ ...call({ abi: Token.abi, address: token }, "approve", portal.address, amount), account }));
    const before = await sent();
    await approve(6n);
    await killedAsItSends(t, command);
    await approve(0n);
    await anvil("anvil_setNonce", address, toHex(before));
    await anvil("evm_mine");
    await flotilla(...command(config.ethereum));
    assert.equal(await balance(0, token, portal.address), 5n);
  });

  /** @param {string} node */
  const forcing = (node) => ["bridge", "withdraw", "--force", "--chain", 3, "--amount", 5, "--ethereum", node, ...flags];

  await t.test("though the exit that it posted has run", async (t) => {
    await deposit(COIN, ETHER, 3, address);
    await allDelivered();
    const before = await sent();
    await anvil("eth_sendRawTransaction", await killedAsItSends(t, forcing));
    await eventually(async () => (await balance(3, COIN, address)) < ETHER);
    const hash = await flotilla(...forcing(config.ethereum));
    assert.deepEqual([await sent(), (await rpc(3, "eth_getTransactionByHash", hash))?.nonce], [before + 1, "0x0"]);
  });

  await t.test("and says so if its saved exit has lost its nonce", async (t) => {
    await killedAsItSends(t, forcing);
    await connect(3, account).sendTransactionSync({ to: address });
    await eventually(async () => (await rpc(3, "eth_getTransactionCount", address, "finalized")) === "0x2");
    await assert.rejects(flotilla(...forcing(config.ethereum)), /will never run/);
    const hash = await flotilla(...forcing(config.ethereum));
    assert.equal((await eventually(() => rpc(3, "eth_getTransactionReceipt", hash))).status, "0x1");
  });

  await t.test("though its saved exit lacks coin for a while", async (t) => {
    const before = await sent();
    await killedAsItSends(t, forcing);
    const emptied = await faultyNode(t, (method, params) => (method === "eth_getBalance" ? "0x0" : rpc(3, method, ...params)));
    await without(["relayer"], () => assert.rejects(flotilla(...forcing(config.ethereum), "--gateway", emptied), /may still take effect/));
    await eventually(async () => (await rpc(3, "eth_getTransactionCount", address, "finalized")) === "0x4");
    // A follower that is behind answers the lookups.
    /** @type {Record<string, unknown>} */
    const behind = { eth_getTransactionReceipt: null, flotilla_getTransactionStatus: { state: "unknown", searchedThrough: 1 } };
    const mixed = await faultyNode(t, (method, params) => (method in behind ? behind[method] : rpc(3, method, ...params)));
    await assert.rejects(flotilla(...forcing(config.ethereum), "--gateway", mixed), /may still take effect/);
    await flotilla(...forcing(config.ethereum));
    assert.equal(await sent(), before + 1);
  });

  await t.test("though a checkpoint passed its exit over for lack of coin", async (t) => {
    const user = await newKey();
    await deposit(COIN, ETHER, 3, user.address);
    await allDelivered();
    /** @param {string} node */
    const command = (node, amount = ETHER) => ["bridge", "withdraw", "--force", "--chain", 3, "--amount", amount, "--ethereum", node, ...user.flags];
    const richer = await faultyNode(t, (method, params) => (method === "eth_getBalance" ? toHex(2n * ETHER) : rpc(3, method, ...params)));
    await mined(await anvil("eth_sendRawTransaction", await killedAsItSends(t, (node) => [...command(node), "--gateway", richer])));
    const count = await portal.read("queueLength");
    await eventually(async () => (await checkpoint())[2] >= count);
    await deposit(COIN, ETHER, 3, user.address);
    await allDelivered();
    await assert.rejects(flotilla(...command(config.ethereum)), /no longer owed/);
    const hash = await flotilla(...command(config.ethereum, ETHER - 1n));
    assert.equal(await portal.read("queueLength"), count + 2n);
    assert.equal((await eventually(() => rpc(3, "eth_getTransactionReceipt", hash))).status, "0x1");
  });

  await t.test("though a checkpoint that passes its exit over is signed and not yet posted", async (t) => {
    const user = await newKey();
    await deposit(COIN, ETHER, 3, user.address);
    await allDelivered();
    /** @param {string} node */
    const command = (node) => ["bridge", "withdraw", "--force", "--chain", 3, "--amount", ETHER, "--ethereum", node, ...user.flags];
    const richer = await faultyNode(t, (method, params) => (method === "eth_getBalance" ? toHex(2n * ETHER) : rpc(3, method, ...params)));
    const { blockNumber } = await mined(await anvil("eth_sendRawTransaction", await killedAsItSends(t, (node) => [...command(node), "--gateway", richer])));
    const [count, earlier] = [await portal.read("queueLength"), await portal.read("lastCheckpoint", [], { blockNumber: BigInt(blockNumber) })];
    await eventually(async () => (await checkpoint())[2] >= count);
    await deposit(COIN, ETHER, 3, user.address);
    await allDelivered();
    // The command's first looks come before that checkpoint.
    let looks = 0;
    const early = await faultyNode(t, (method, [request]) =>
      method === "eth_call" && request.data === toFunctionSelector("lastCheckpoint()") && looks++ < 3 ? toHex(earlier, { size: 32 }) : undefined);
    await assert.rejects(flotilla(...command(early)), /no longer owed/);
  });

  await t.test("each time it succeeds, though a stale node gives its nonce", async (t) => {
    const user = await newKey();
    await deposit(COIN, ETHER, 1, user.address);
    await allDelivered();
    const stale = await faultyNode(t, (method, params) => (method === "eth_getTransactionCount" ? "0x0" : rpc(1, method, ...params)));
    /** @param {string[]} more */
    const withdraw = (...more) => flotilla("bridge", "withdraw", "--chain", 1, "--amount", 5, ...user.flags, ...more);
    const hash = await withdraw("--force");
    const count = await portal.read("queueLength");
    await eventually(async () => (await checkpoint())[2] >= count);
    await assert.rejects(withdraw("--force", "--gateway", stale), new RegExp(`${hash}, which may have run already`));
    await assert.rejects(withdraw("--gateway", stale), /may still take effect/);
    assert.equal(await rpc(1, "eth_getTransactionCount", user.address, "latest"), "0x1");
  });

  await t.test("and fails if its node hides what has taken its exit's nonce", async (t) => {
    const user = await newKey();
    await deposit(COIN, ETHER, 1, user.address);
    await allDelivered();
    await reached("finalized", await first.getBlockNumber({ cacheTime: 0 }));
    const before = await rpc(1, "eth_getBlockByNumber", "finalized", false);
    await connect(1, user.account).sendTransactionSync({ to: user.address });
    const stuck = await faultyNode(t, (method, params) =>
      method === "eth_blockNumber" ? before.number : method === "eth_getTransactionCount" ? "0x0" : rpc(1, method, ...params));
    const hiding = await faultyNode(t, (method, params) => (method === "eth_getTransactionCount" ? "0x0" : rpc(1, method, ...params)));
    /** @param {string[]} more */
    const force = (...more) => flotilla("bridge", "withdraw", "--force", "--chain", 1, "--amount", 5, ...user.flags, ...more);
    await assert.rejects(force("--gateway", hiding), /no longer owed/);
    await assert.rejects(force("--gateway", stuck), /node is behind the last checkpoint/);
    await eventually(async () => (await rpc(1, "eth_getTransactionCount", user.address, "finalized")) === "0x1");
    await assert.rejects(force(), /will never run/);
  });

  await t.test("though its key could not afford the fee of its first try", async (t) => {
    const before = await sent();
    const spike = await faultyNode(t, (method) => (method === "eth_gasPrice" ? toHex(ETHER) : undefined));
    await assert.rejects(flotilla(...depositing(spike)), /[Ii]nsufficient/);
    await flotilla(...depositing(config.ethereum));
    assert.equal(await sent(), before + 1);
  });

  await t.test("though the node has pruned its receipt, or its state too", async (t) => {
    const before = await sent();
    await anvil("eth_sendRawTransaction", await killedAsItSends(t, depositing));
    await eventually(async () => Number(await anvil("eth_getTransactionCount", address, "finalized")) === before + 1);
    for (const [hasState, hasLookup] of [[true, false], [false, false], [true, true]]) {
      const pruned = await faultyNode(t, (method, [, at]) => {
        assert.ok(hasState || method !== "eth_getTransactionCount" || !at.startsWith("0x"));
        return method === "eth_getTransactionReceipt" || (!hasLookup && method === "eth_getTransactionByHash") ? null : undefined;
      });
      await assert.rejects(flotilla(...depositing(pruned)), /may have run/);
    }
    await flotilla(...depositing(config.ethereum));
    assert.equal(await sent(), before + 1);
  });
});

test("when the network ends", async (t) => {
  // The second has the longest account that a proof can hold, from delegated.json.
  const [user, delegated, token] = [await newKey(), await newKey(`0x${"11".repeat(32)}`), await listToken(0)];
  const pool = (await connect(9, FAUCET).sendTransactionSync({ data: "0x60fe5f5360015ff3", value: 33n })).contractAddress ?? assert.fail();
  const credit = await portal.read("queueLength");
  await deposit(COIN, 55n, 9, pool);
  await deposit(token, 44n, 9, pool);
  const proxy = await contract(connect(9, FAUCET), system.address, system.abi).read("proxyOf", [chainId(4), pool]);
  await deposit(COIN, 22n, 9, proxy);
  await deposit(COIN, ETHER, 9, delegated.address);
  await deposit(COIN, ETHER, 64, user.address);
  await deposit(token, 500n, 64, user.address);
  await allDelivered();
  const hash = await flotilla("bridge", "withdraw", "--chain", 64, "--token", token, "--amount", 200, ...user.flags);
  const [coin, [, , withdrawals]] = [await balance(64, COIN, user.address), await bridge.read("summary")];
  await eventually(async () => (await checkpoint())[3] === withdrawals);
  for (const pid of pidsOf("")) process.kill(pid, "SIGKILL");
  await eventually(() => pidsOf("").every((pid) => !existsSync(`/proc/${pid}`)));

  await t.test("restore refuses a history that lacks the last checkpoint", async () => {
    const [[slot], copy] = [await checkpoint(), join(DIR, "../copy")];
    for (const name of ["config.toml", "genesis.json", "population.json", "keys", "archive"]) cpSync(join(DIR, name), join(copy, name), { recursive: true });
    for (const name of readdirSync(join(copy, "archive"), { recursive: true, encoding: "utf8" })) {
      if (Number(/(\d+)\.record$/.exec(name)?.[1]) >= slot) rmSync(join(copy, "archive", name));
    }
    await assert.rejects(flotilla("restore", "--dir", copy, "--force"), /cannot read the bridge's last checkpoint/);
    cpSync(join(DIR, "bridge.json"), join(copy, "bridge.json"));
    await assert.rejects(flotilla("restore", "--dir", copy, "--force"), /lacks the bridge's last checkpoint/);
    assert.match(await flotilla("restore", "--dir", DIR, "--force"), /restored to slot/);
  });

  /** What one machine's restore does with this node. @param {string} node */
  async function restoreWith(node) {
    writeFileSync(join(DIR, "bridge.json"), JSON.stringify({ ...config, ethereum: node }));
    return flotilla("restore", "--dir", DIR, "--name", "log-0").finally(() => writeFileSync(join(DIR, "bridge.json"), JSON.stringify(config)));
  }

  await t.test("restore believes no node that is behind", async (t) => {
    const syncing = await faultyNode(t, (method) => (method === "eth_syncing" ? { highestBlock: "0xffffff" } : undefined));
    await assert.rejects(restoreWith(syncing), /still syncing/);
    const timestamp = toHex(Math.floor(Date.now() / 1000) - 600);
    const stuck = await faultyNode(t, async (method, params) => (method === "eth_getBlockByNumber" ? { ...(await anvil(method, ...params)), timestamp } : undefined));
    await assert.rejects(restoreWith(stuck), /node is behind/);
  });

  await t.test("no machine applies a plan once another history has a checkpoint", async (t) => {
    assert.match(await restoreWith(config.ethereum), /restored to slot/);
    const record = (await checkpoint())[4].slice(2);
    const other = await faultyNode(t, async (method, params) => (method === "eth_call" ? (await anvil(method, ...params)).replace(record, "1".repeat(64)) : undefined));
    await assert.rejects(restoreWith(other), /no node's data was changed/);
  });

  await t.test("restore gives up no slot that attesters may have signed, unless the portal is paused", async (t) => {
    // The copy lacks the last slots, and this node shows a portal where only the first checkpoint was posted.
    const shown = new Map([[call(portal, "lastCheckpoint").data, toHex(1, { size: 32 })]]);
    // What the finalized block shows instead.
    const [finalized, earlier] = [await anvil("eth_getBlockByNumber", "finalized", false), new Map()];
    const copy = join(DIR, "../copy");
    const node = await faultyNode(t, (_, [request, at]) => {
      if (request === "finalized") return finalized;
      return (at?.blockHash === finalized.hash ? earlier.get(request.data) : undefined) ?? shown.get(request?.data);
    });
    /** @param {string[]} attesters those that answer */
    function restore(attesters) {
      writeFileSync(join(copy, "bridge.json"), JSON.stringify({ ...config, ethereum: node, attesters }));
      return flotilla("restore", "--dir", copy, "--force");
    }
    await assert.rejects(restore(config.attesters), /an attester has and may have signed/);
    await assert.rejects(restore([]), /not all five attesters/);
    shown.set(call(portal, "paused").data, toHex(1, { size: 32 }));
    await assert.rejects(restore(config.attesters), /an attester has and may have signed/);
    shown.set(call(portal, "round").data, toHex(2, { size: 32 }));
    // Ethereum has finalized no pause, or only an earlier one.
    for (const name of ["paused", "round"]) {
      earlier.set(call(portal, name).data, toHex(0, { size: 32 }));
      await assert.rejects(restore([]), /wait until Ethereum has finalized/);
      earlier.clear();
    }
    assert.match(await restore([]), /restored to slot/);
  });

  await t.test("users leave after seven days, with only a follower's help", async () => {
    // It takes a follower some seconds to count as stale.
    await eventually(async () => (await ask(`${await newestFollower()}/chain/1`, "eth_blockNumber")).error);
    const message = await flotilla(...DEPOSIT, "--chain", 3, "--amount", 77, ...user.flags);
    await flotilla("bridge", "ping", "--dir", join(DIR, "../planned"), "--key", user.file);
    await wait(6);
    await assert.rejects(flotilla("bridge", "refund", message, ...user.flags), /NotFrozen/);
    await wait(1);
    assert.equal(await paidOnce(COIN, "refund", message, ...user.flags), 77n);
    assert.equal(await paidOnce(token, "claim", hash, ...user.flags), 200n);
    assert.equal(await paidOnce(token, "escape", "--chain", 64, "--token", token, ...user.flags), 300n);
    assert.equal(await paidOnce(COIN, "escape", "--chain", 64, ...user.flags), coin);
    assert.equal(await paidOnce(COIN, "escape", "--chain", 9, ...delegated.flags), ETHER);

    const escapes = await ethereum.getContractEvents({ address: portal.address, abi: portal.abi, eventName: "Escaped", fromBlock: 0n });
    assert.equal(escapes.length, 3);
    for (const { transactionHash } of escapes) {
      const { input } = await anvil("eth_getTransactionByHash", transactionHash);
      const [real, signature] = /** @type {any[]} */ (decodeFunctionData({ abi: portal.abi, data: input }).args);
      for (const change of [{ amount: real.amount + 1n }, { chain: 2 }, { siblings: real.siblings.slice(1) }, { siblings: real.siblings.with(0, transactionHash) }]) {
        await assert.rejects(portal.read("escape", [{ ...real, ...change }, signature]), /BadProof/);
      }
    }
  });

  await t.test("a credit is refunded, and a deposit that was paid is not", async () => {
    await assert.rejects(paidOnce(token, "refund", credit + 1n, ...user.flags), /AlreadyPaid/);
    assert.equal(await paidOnce(COIN, "refund", credit, ...user.flags), 55n);
  });

  await t.test("a portal that never had a checkpoint gives its genesis coin back", async () => {
    await assert.rejects(flotilla("bridge", "refund-genesis", ...user.flags), /NotAllowed/);
    const dir = join(DIR, "../planned");
    assert.match(await flotilla("bridge", "refund-genesis", "--dir", dir, "--key", user.file), /^1000 is paid/);
    assert.equal(await balance(0, COIN, JSON.parse(readFileSync(join(dir, "bridge.json"), "utf8")).portal), 0n);
  });

  await t.test("the trustee collects what contracts and unopened proxies hold, and bears its share of a shortfall", async () => {
    const trustee = await ownerKey();
    for (const number of isOld ? [0, 2, 4] : []) await flotilla("bridge", "nominate", trustee.address, "--dir", DIR, "--key", join(DIR, `bridge/attester-${number}.key`));
    /** @param {import("viem").Hex} asset */
    const recover = (asset, holder = pool, chain = 9) => paidOnce(asset, "recover", holder, "--chain", chain, "--token", asset, ...trustee.flags);
    await assert.rejects(paidOnce(COIN, "recover", pool, "--chain", 9, ...user.flags), /NotAllowed/);
    await assert.rejects(recover(COIN, proxy), /NotAllowed/);
    if (!isOld) assert.equal(await paidOnce(COIN, "recover", pool, "--proxy-from", 4, "--chain", 9, ...trustee.flags), 22n);
    await assert.rejects(recover(COIN, delegated.address), /NotAllowed/);
    await assert.rejects(recover(COIN, bridge.address, 1), /NotAllowed/);
    assert.equal(await recover(COIN), 33n);
    await contract(ethereum, token, Token.abi).write("burn", [portal.address, 4n]);
    const before = await balance(0, token, trustee.address);
    await assert.rejects(recover(token), /paid 40 in full settlement of 44/);
    assert.equal(await balance(0, token, trustee.address), before + 40n);
  });
});
