// Sends through a wallet, which signs anew each time that it is asked. So it is asked once.

import { formatTransactionRequest, isHash, toHex } from "viem";
import { declare } from "./declare.mjs";
import { RefusedError, UnknownOutcomeError } from "./errors.mjs";
import { membersOf } from "./members.mjs";
import { pollReceipt } from "./poll.mjs";
import { ownReply, unlessAborted } from "./waits.mjs";

/** @import { Address, Client } from "viem" */
/** @import { SendParameters } from "./send.mjs" */

/** EIP-1193's codes for a request that was rejected, unauthorized or unsupported, and CAIP-25's for the first. */
const UNSIGNED = [4001, 4100, 4200, 5000];

/** @param {Client} client @param {number} chainId @param {Address} from @param {SendParameters} parameters */
export async function sendWithWallet(client, chainId, from, { nonce, maxFeePerGas, expiresAtMs, onSigned, signal, ...call }) {
  if (onSigned || expiresAtMs !== undefined) throw new TypeError("onSigned and expiresAtMs need a local account: a wallet sends by itself");
  const declared = await declare(client, { ...call, maxFeePerGas, signal }, { signerPays: true });
  const { request, current } = await unlessAborted(signal, firstToAnswer(membersOf(client)));
  if (current !== chainId) throw new RefusedError({ cause: new Error(`the wallet is on chain ${current}, not ${chainId}`) });

  const transaction = { ...formatTransactionRequest({ ...declared, from, nonce, maxFeePerGas }), chainId: toHex(chainId) };
  // viem's `sendTransaction` would ask again, as `wallet_sendTransaction`, after an error such as `already known`.
  const asked = request({ method: "eth_sendTransaction", params: [transaction] }, { retryCount: 0 });
  const { result: hash, error } = await ownReply(signal, asked);
  if (UNSIGNED.includes(error?.code)) throw new RefusedError({ cause: error });
  // Even a gateway's refusal settles nothing, because the wallet may have sent the bytes more than once.
  if (!hash || !isHash(hash)) throw new UnknownOutcomeError({ cause: error ?? signal?.reason ?? new Error("the wallet's reply is not a hash") });
  return { receipt: await pollReceipt(client, { hash, signal }, ["executed", "final"]) };
}

/**
 * The first of these wallets that says which chain it is on.
 * @param {Client["request"][]} wallets
 * @returns {Promise<{ request: Client["request"], current: number }>}
 */
async function firstToAnswer([request, ...others]) {
  try {
    return { request, current: Number(await request({ method: "eth_chainId" })) };
  } catch (error) {
    if (others.length === 0) throw error;
    return firstToAnswer(others);
  }
}
