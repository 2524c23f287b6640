// Checks replies against the ethereum/execution-apis schemas, as MetaMask's package republishes them.
// @ts-check

import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { test } from "node:test";
import { Ajv } from "ajv";
import { toHex } from "viem";
import { FAUCET, SYSTEM, calldata, chainId, newCounter, newUser, reached, rpc } from "./support.mjs";

/** Flotilla's additions, and fields that Ethereum gained after the package's copy was taken. */
const NEWER_FIELDS = ["branch", "frame", "rank", "revisions", "homeChainId", "signer", "evmHash", "stateRootBlock", "blockTimestamp", "requestsHash"];

const { methods, components } = createRequire(import.meta.url)("@metamask/api-specs/dist/build/openrpc.json");
const ajv = new Ajv({ strict: false });

/** @param {number} chain @param {string} method @param {unknown[]} params */
async function checked(chain, method, ...params) {
  const result = await rpc(chain, method, ...params);
  const { schema } = methods.find((/** @type {{ name: string }} */ spec) => spec.name === method).result;
  const known = JSON.parse(JSON.stringify(result), (key, value) => (NEWER_FIELDS.includes(key) ? undefined : value));
  assert.notEqual(result, null, method);
  assert.ok(ajv.validate({ ...schema, components }, known), `${method}: ${ajv.errorsText()}\n${JSON.stringify(result)}`);
  return result;
}

test("replies fit the execution-apis schemas", async () => {
  const [near, far, { client, address }] = [await newCounter(1), await newCounter(2), await newUser(1)];
  const [logFilter, blockFilter] = [await checked(1, "eth_newFilter", { address: near, fromBlock: "0x0" }), await checked(1, "eth_newBlockFilter")];
  const accessList = [{ address: SYSTEM, storageKeys: [toHex(chainId(2), { size: 32 })] }];
  const call = { from: address, to: near, data: calldata("addBoth", BigInt(chainId(2)), far, 1n, 2n), accessList };
  const hashes = [];
  for (const fields of [{ to: FAUCET.address, type: "legacy" }, { ...call, type: "eip2930" }, { data: "0x00" }, call]) {
    hashes.push(await client.sendTransaction(/** @type {any} */ (fields)));
  }

  for (const [chain, hash] of [...hashes.map((hash) => [1, hash]), [2, hashes[3]]]) {
    const { blockHash, blockNumber, transactionIndex } = await checked(Number(chain), "eth_getTransactionReceipt", hash);
    await reached("latest", blockNumber);
    /** @type {[string, ...unknown[]][]} */
    const calls = [
      ["eth_getTransactionByHash", hash],
      ["eth_getBlockByHash", blockHash, true],
      ["eth_getBlockByNumber", blockNumber, false],
      ["eth_getBlockTransactionCountByHash", blockHash],
      ["eth_getBlockTransactionCountByNumber", blockNumber],
      ["eth_getTransactionByBlockHashAndIndex", blockHash, transactionIndex],
      ["eth_getTransactionByBlockNumberAndIndex", blockNumber, transactionIndex],
      ["eth_getUncleCountByBlockHash", blockHash],
      ["eth_getUncleCountByBlockNumber", blockNumber],
    ];
    for (const [method, ...params] of calls) await checked(Number(chain), method, ...params);
  }
  /** @type {[string, ...unknown[]][]} */
  const calls = [
    ["web3_clientVersion"], ["eth_accounts"], ["eth_blockNumber"], ["eth_chainId"], ["eth_coinbase"], ["eth_gasPrice"],
    ["eth_syncing"], ["eth_call", call], ["eth_estimateGas", call], ["eth_feeHistory", "0x2", "latest", [50]],
    ["eth_getBalance", address], ["eth_getCode", near], ["eth_getStorageAt", near, "0x0"], ["eth_getTransactionCount", address],
    ["eth_getLogs", { address: near, fromBlock: "earliest" }], ["eth_getFilterLogs", logFilter], ["eth_getFilterChanges", logFilter],
    ["eth_getFilterChanges", blockFilter], ["eth_uninstallFilter", blockFilter], ["eth_newPendingTransactionFilter"],
  ];
  for (const [method, ...params] of calls) await checked(1, method, ...params);
});
