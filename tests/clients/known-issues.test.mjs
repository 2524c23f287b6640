// Expected failures, for the README's known issues. They share a cluster of their own.
// @ts-check

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { readFileSync, truncateSync } from "node:fs";
import { promisify } from "node:util";
import { encodeFunctionData, keccak256, parseAbi } from "viem";
import { known } from "./known.mjs";
import { useOwnCluster } from "./tools/cluster.mjs";

const otherNetwork = process.env.FLOTILLA_GATEWAY;
await useOwnCluster("--chains", "2", "--slot-ms", "500");
const { GATEWAY, SYSTEM, ask, chainId, eventually, newUser, reached, rpc } = await import("./support.mjs");
const { paused, pidsOf, skip, urlAt } = await import("./tools/operator.mjs");
const { FLOTILLA_BINARY: binary = "", FLOTILLA_DIR: dir = "" } = process.env;

/** The command's error, if it fails. @param {string[]} args @returns {Promise<string>} */
const complaint = (...args) => promisify(execFile)(binary, args).then(() => "", (error) => error.stderr);

if (!skip) {
  known("K13", "a send that had its hash is still known after its gateway restarts", async (t) => {
    const early = await (await newUser(1)).sign(1);
    const state = async () => (await ask(urlAt(1, 1), "flotilla_getTransactionStatus", keccak256(early)).catch(() => undefined))?.result?.state;
    await eventually(async () => (await ask(urlAt(1, 1), "eth_sendRawTransaction", early)).result);
    assert.equal(await state(), "pending");

    const [pid] = pidsOf("gateway-1");
    process.kill(pid, "SIGKILL");
    await eventually(() => {
      try {
        process.kill(pid, 0);
      } catch {
        return true;
      }
    });
    const gateway = spawn(binary, ["node", "--dir", dir, "--name", "gateway-1"], { stdio: "ignore" });
    t.after(() => gateway.kill("SIGKILL"));
    assert.notEqual(await eventually(state), "unknown", "K13: it is forgotten");
  });

  known("K14", "a block does not change under its hash", async () => {
    const { sign } = await newUser(1);
    const before = await paused("verifier", async () => {
      const { blockHash } = await rpc(1, "eth_sendRawTransactionSync", await sign(0));
      return rpc(1, "eth_getBlockByHash", blockHash, false);
    });
    await reached("finalized", before.number);
    const after = await rpc(1, "eth_getBlockByHash", before.hash, false);
    assert.equal(after.stateRoot, before.stateRoot, "K14: its stateRoot changed");
  });

  known("K30", "coins sent to a proxy before it is opened reach its target", async () => {
    const abi = parseAbi(["function proxyOf(uint256, address) view returns (address)", "function open(uint256, address) returns (address)"]);
    const [{ client, sign }, target] = [await newUser(1), (await newUser(1)).address];
    const args = /** @type {const} */ ([BigInt(chainId(2)), target]);
    const proxy = await client.readContract({ address: SYSTEM, abi, functionName: "proxyOf", args });
    const steps = [{ to: proxy, value: 5n }, { to: SYSTEM, data: encodeFunctionData({ abi, functionName: "open", args }) }];
    for (const [nonce, fields] of steps.entries()) {
      assert.equal((await rpc(1, "eth_sendRawTransactionSync", await sign(nonce, fields))).status, "0x1");
    }
    assert.equal(await rpc(1, "eth_getBalance", proxy, "latest"), "0x0", "K30: they stay at the proxy");
  });

  known("N140", "a `run` that leaves its signer one and a half fees has an estimate", async () => {
    const abi = parseAbi(["function run((uint256, address, uint256, bytes)[])"]);
    const [{ address: from, sign }, payee] = [await newUser(1), (await newUser(1)).address];
    const price = BigInt(await rpc(1, "eth_gasPrice"));
    /** @param {bigint} left */
    const sweep = (left) => encodeFunctionData({ abi, args: [[[BigInt(chainId(1)), payee, 10n ** 18n - left, "0x"]]] });
    /** @param {string} data */
    const estimate = (data) => ask(urlAt(0, 1), "eth_estimateGas", { from, to: SYSTEM, data, maxFeePerGas: `0x${(2n * price).toString(16)}` });
    const gas = BigInt((await estimate(sweep(10n ** 7n * price))).result) + 1_000n;
    const data = sweep((gas * price * 3n) / 2n);
    const { error } = await estimate(data);
    assert.equal((await rpc(1, "eth_sendRawTransactionSync", await sign(0, { to: SYSTEM, data, gas, maxFeePerGas: 2n * price }))).status, "0x1");
    assert.equal(error, undefined, "N140: the estimate says that it reverts");
  });

  known("K28", "the authority's key can be revoked", async () => {
    assert.equal(await complaint("status", "--dir", dir), "");
    assert.equal(await complaint("revoke", "authority", "--dir", dir), "", "K28: it is refused");
  });

  known("N75", "two networks have different chain ids", async () => {
    assert.notEqual(otherNetwork, GATEWAY);
    const { result: other } = await ask(`${otherNetwork}/chain/1`, "eth_chainId");
    assert.notEqual(await rpc(1, "eth_chainId"), other, "N75: a signature for one is good on the other");
  });

  known("N71", "`verify --gateway` checks a recent slot, however large genesis is", async (t) => {
    const verify = async () => complaint("verify", "--gateway", GATEWAY, "--slot", `${Number((await rpc(1, "flotilla_getSlot", "latest")).slot)}`);
    assert.equal(await verify(), "");
    // A gateway goes by the file's length, so a hole stands in for 2.4 million accounts.
    const [path, { length }] = [`${dir}/genesis.json`, readFileSync(`${dir}/genesis.json`)];
    truncateSync(path, 300 << 20);
    t.after(() => truncateSync(path, length));
    assert.equal(await verify(), "", "N71: it needs the whole genesis");
  });
}
