// Nonce keys. Each is a sequence of nonces of its own, and key 0 is the account's.

import { concat, isAddressEqual, keccak256, pad, toHex } from "viem";
import { read } from "./gateway.mjs";
import { systemAddress } from "./system.mjs";

/** @import { AccessList, Address, Client } from "viem" */

const NONCE_KEY_ADDRESS = "0x000000000000000000000000000000000000f10a";
export const NEW_KEY_GAS = 20_000n;

/** @param {bigint} key @returns {AccessList[number]} */
export const nonceKeyItem = (key) => ({ address: NONCE_KEY_ADDRESS, storageKeys: [toHex(key, { size: 32 })] });

/** @param {AccessList} accessList */
export const nonceKeyIn = (accessList) => BigInt(accessList.find(({ address }) => isAddressEqual(address, NONCE_KEY_ADDRESS))?.storageKeys[0] ?? 0);

/** @param {Client} client @param {Address} signer @param {bigint} key @param {"pending" | "finalized"} block @param {AbortSignal} signal */
export async function nextNonce(client, signer, key, block, signal) {
  const next = await (key ? read(client, "flotilla_getNonce", [signer, toHex(key), block], signal) : read(client, "eth_getTransactionCount", [signer, block], signal));
  return Number(BigInt(next));
}

/** @param {Client} client @param {Address} signer @param {bigint} key @param {AbortSignal} signal */
export async function hasUsedKey(client, signer, key, signal) {
  const slot = keccak256(concat([pad(signer), toHex(key, { size: 32 })]));
  return BigInt(await read(client, "eth_getStorageAt", [systemAddress, slot, "latest"], signal)) > 0n;
}
