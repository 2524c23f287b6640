// Sends through a wallet, which signs anew each time that it is asked. So it is asked once.

import { formatTransactionRequest, isHash, toHex } from "viem";
import { declareChains } from "./declare.mjs";
import { RefusedError, UnknownOutcomeError } from "./errors.mjs";
import { pollReceipt } from "./poll.mjs";
import { unlessAborted } from "./waits.mjs";

/** @import { Address, Client } from "viem" */
/** @import { SendParameters } from "./send.mjs" */

/** EIP-1193's codes for a request that was rejected, unauthorized or unsupported, and CAIP-25's for the first. */
const UNSIGNED = [4001, 4100, 4200, 5000];

/** @param {Client} client @param {number} chainId @param {Address} from @param {SendParameters} parameters */
export async function sendWithWallet(client, chainId, from, { nonce, maxFeePerGas, expiresAtMs, onSigned, signal, ...call }) {
  if (onSigned || expiresAtMs !== undefined) throw new TypeError("onSigned and expiresAtMs need a local account: a wallet sends by itself");
  const declared = await declareChains(client, { ...call, signal });
  const current = Number(await unlessAborted(signal, client.request({ method: "eth_chainId" })));
  if (current !== chainId) throw new RefusedError({ cause: new Error(`the wallet is on chain ${current}, not ${chainId}`) });

  const transaction = { ...formatTransactionRequest({ ...declared, from, nonce, maxFeePerGas }), chainId: toHex(chainId) };
  // viem's `sendTransaction` would ask again, as `wallet_sendTransaction`, after an error such as `already known`.
  const asked = client.request({ method: "eth_sendTransaction", params: [transaction] }, { retryCount: 0 });
  const hash = await unlessAborted(signal, asked).catch((cause) => {
    // Even a gateway's refusal settles nothing, because the wallet may have sent the bytes more than once.
    throw UNSIGNED.includes(cause?.code) ? new RefusedError({ cause }) : new UnknownOutcomeError({ cause });
  });
  if (!isHash(hash)) throw new UnknownOutcomeError({ cause: new Error("the wallet's reply is not a hash") });
  return pollReceipt(client, { hash, signal }, ["executed", "final"]);
}
