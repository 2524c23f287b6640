// @ts-check

import assert from "node:assert/strict";
import { test } from "node:test";
import { toHex } from "viem";
import { SYSTEM, calldata, chainId, failure, newCounter, newUser, reached, rpc } from "./support.mjs";

/** A gateway holds at most 16 final slots itself, and `run --start` has chain nodes serve state for 48, not the default 32. */
const [PAST_MEMORY, PAST_STATE] = [process.env.FLOTILLA_DIR ? 36n : 18n, 56n];

test("answers stay the same after a gateway has let their slot go", async () => {
  const [near, far, { sign }] = [await newCounter(1), await newCounter(2), await newUser(1)];
  const accessList = [{ address: SYSTEM, storageKeys: [toHex(chainId(2), { size: 32 })] }];
  const raw = await sign(0, { to: near, data: calldata("addBoth", BigInt(chainId(2)), far, 1n, 2n), accessList });
  const receipt = await rpc(1, "eth_sendRawTransactionSync", raw);
  const { transactionHash: hash, blockNumber: slot } = receipt;
  await reached("finalized", slot);
  await rpc(1, "eth_sendRawTransactionSync", await sign(1, { to: near, data: calldata("add", 50n) }));
  const history = () =>
    Promise.all([
      ...[1, 2].flatMap((chain) => [
        rpc(chain, "eth_getTransactionReceipt", hash),
        rpc(chain, "eth_getTransactionByHash", hash),
        rpc(chain, "eth_getBlockByNumber", slot, true),
        rpc(chain, "eth_getBlockReceipts", slot),
        rpc(chain, "eth_getLogs", { fromBlock: "0x0", toBlock: slot, address: [near, far] }),
      ]),
      ...["flotilla_getTransactionStatus", "flotilla_getJournal"].map((method) => rpc(3, method, hash)),
      ...["flotilla_getSlot", "flotilla_getRecord"].map((method) => rpc(3, method, slot)),
      rpc(1, "eth_sendRawTransactionSync", raw, null, { resend: true }),
    ]);
  const state = () =>
    Promise.all([
      rpc(1, "eth_call", { to: near, data: calldata("count") }, slot),
      rpc(1, "debug_traceTransaction", hash, { tracer: "callTracer" }),
    ]);
  const fromMemory = [await history(), await state()];
  assert.deepEqual([fromMemory[0][0], Number(fromMemory[1][0])], [receipt, 1]);

  await reached("finalized", BigInt(slot) + PAST_MEMORY);
  assert.deepEqual([await history(), await state()], fromMemory);

  await reached("finalized", BigInt(slot) + PAST_STATE);
  assert.deepEqual(await history(), fromMemory[0]);
  assert.match((await failure(1, "eth_getStorageAt", near, "0x0", slot)).message, /historical state is not available/);
});
