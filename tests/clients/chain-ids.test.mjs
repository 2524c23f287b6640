// Stock clients and contracts on a network whose chain ids are not the usual ones.
// @ts-check

import assert from "node:assert/strict";
import { test } from "node:test";
import { concat, encodePacked, keccak256, slice, toHex } from "viem";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "3", "--slot-ms", "300", "--chain-id-base", "1900000000");
const { FAUCET, chainId, compileFile, connect, newUser, rpc } = await import("./support.mjs");
const { call, chainIds, declaring, read, system } = await import("./contracts.mjs");
const { skip } = await import("./tools/operator.mjs");

const { abi, bytecode } = compileFile("chain-ids/Traveller.sol").Traveller;
const deployer = await newUser(1);
const deploy = async (/** @type {number} */ chain) => (await newUser(chain, deployer.key)).client.sendTransactionSync({ data: bytecode });
const [{ contractAddress }] = await Promise.all([1, 2].map(deploy));
const traveller = { abi, address: contractAddress ?? assert.fail("no contract was created") };

test("Chains.id reaches another chain, and every answer has the network's ids", { skip }, async () => {
  const [home, far] = [1_900_000_001, 1_900_000_002];
  const request = { ...call(traveller, "visit", 2n), accessList: declaring(2) };
  assert.deepEqual((await rpc(1, "eth_createAccessList", call(traveller, "visit", 2n), "latest")).accessList, request.accessList);
  const { transactionHash: hash } = await connect(1, FAUCET).sendTransactionSync(request);
  assert.equal(await read(2, traveller, "visitedFrom"), BigInt(home));

  const [{ fromChain, toChain }] = await rpc(1, "flotilla_getJournal", hash);
  const guest = await rpc(2, "eth_getTransactionByHash", hash);
  const trace = await rpc(1, "debug_traceTransaction", hash, { tracer: "callTracer" });
  for (const pair of [
    [await rpc(1, "eth_chainId"), await rpc(2, "net_version")],
    (await rpc(1, "flotilla_getTransactionStatus", hash)).chains,
    [fromChain, toChain],
    [guest.homeChainId, guest.chainId],
    [trace.chainId, trace.calls[0].calls[0].chainId],
    [(await rpc(2, "eth_getTransactionReceipt", hash)).homeChainId, (await rpc(1, "flotilla_getSlot", "latest")).blocks[1].chainId],
  ]) {
    assert.deepEqual(pair.map(Number), [home, far]);
  }
});

test("a proxy has the address and code that the network's ids give, and forwards calls", async () => {
  const [[id], client] = [chainIds(2), connect(3, FAUCET)];
  const address = slice(keccak256(encodePacked(["string", "uint256", "address"], ["flotilla.proxy", id, traveller.address])), 12);
  await client.sendTransactionSync(call(system, "open", id, traveller.address));
  assert.equal(await client.getCode({ address }), concat(["0xeff1", toHex(id, { size: 8 }), traveller.address]));
  await client.sendTransactionSync({ ...call({ abi, address }, "arrive"), accessList: declaring(2) });
  assert.equal(await read(2, traveller, "visitedFrom"), BigInt(chainId(3)));
});

test("an authorization counts with this network's id, and not with a test network's", { skip }, async () => {
  const [{ account, address }, client] = [await newUser(1), connect(1, FAUCET)];
  /** @param {number} id */
  const codeAfter = async (id) => {
    const authorization = await account.signAuthorization({ chainId: id, address: traveller.address, nonce: 0 });
    await client.sendTransactionSync({ to: FAUCET.address, authorizationList: [authorization], gas: 100_000n });
    return client.getCode({ address });
  };
  assert.equal(await codeAfter(7_350_001), undefined);
  assert.equal(await codeAfter(chainId(1)), concat(["0xef0100", traveller.address]));
});
