// A gateway that starts in a redo has not seen all of it.
// @ts-check

import assert from "node:assert/strict";
import { test } from "node:test";
import { keccak256 } from "viem";
import { openSocket } from "./socket.mjs";
import { useOwnCluster } from "./tools/cluster.mjs";

await useOwnCluster("--chains", "2", "--gateways", "2", "--slot-ms", "500", "--builder-threads", "1");
const { FAUCET, ask, connect, eventually, newUser, reached, rpc } = await import("./support.mjs");
const { paused, reorg, restart, skip, urlAt } = await import("./tools/operator.mjs");

const FLAG = `0x${"f0".padStart(40, "0")}`;
/** Deploys code that spends all its gas: at once, or on curve multiplications if FLAG has a balance. */
const BURNER = "0x60248060095f395ff360f031600757fe5b60015f5260026020525f196040525b5f5f60605f60075afa50601656";

/** @param {import("viem").Hex} raw */
const send = (raw) => eventually(async () => (await ask(urlAt(0, 1), "eth_sendRawTransactionSync", raw, null, { resend: true })).result);
/** @param {import("viem").Hex} raw */
const status = (raw) => rpc(1, "flotilla_getTransactionStatus", keccak256(raw));

test("a transaction whose copy was final before the gateway started is not called dropped", { skip }, async (t) => {
  const { contractAddress: to } = await connect(1, FAUCET).sendTransactionSync({ data: BURNER });
  const [burner, payer, rival] = [await newUser(1), await newUser(1), await newUser(1)];
  const burns = await Promise.all(Array.from({ length: 40 }, (_, nonce) => burner.sign(nonce, { to, gas: 12_000_000n })));
  const [deposit, last, flag] = [await payer.sign(0), await payer.sign(1), await rival.sign(0, { to: FLAG, value: 1n })];
  await reached("latest", BigInt(await rpc(1, "eth_blockNumber")) + 4n);
  await Promise.all(burns.map(send));
  await send(deposit);
  await send(last);
  await reorg(3, flag, deposit);
  await eventually(async () => (await status(deposit)).state === "final");

  const feed = await paused("builder", async () => {
    t.after(await restart("gateway-1"));
    await eventually(async () => (await ask(urlAt(1, 1), "eth_blockNumber").catch(() => undefined))?.result);
    const socket = await openSocket(urlAt(1, 1).replace("http", "ws"));
    t.after(socket.close);
    return socket.subscribe("flotilla_revisions", {});
  });

  /** @param {import("viem").Hex} raw */
  const heard = (raw) => feed.flat().filter((/** @type {any} */ item) => item.transactionHash === keccak256(raw));
  await eventually(async () => heard(last).length > 0 || (await status(last)).state === "final");
  assert.deepEqual(heard(deposit), []);
});
