// Proxies, which stand for accounts of other chains.

import { decodeFunctionResult, encodeFunctionData } from "viem";
import { read } from "./gateway.mjs";
import { leg, run, systemAbi as abi, systemAddress } from "./system.mjs";

/** @import { Address, Client, Hex } from "viem" */
/** @import { Leg } from "./system.mjs" */

/** @param {Client} client @param {Hex} data @param {AbortSignal} [signal] @returns {Promise<Hex>} */
const callSystem = (client, data, signal) => read(client, "eth_call", [{ to: systemAddress, data }, "latest"], signal);

/**
 * A call that opens the proxy of an account on another chain and then calls it, so that no reorg can part the two.
 * @param {Client} client of the home chain @param {Leg & { signal?: AbortSignal }} call
 * @returns {Promise<{ to: Address, data: Hex }>}
 */
export async function throughProxy(client, { chainId, to, signal, ...call }) {
  if (!client.chain) throw new TypeError("the client has no chain");
  const [home, args] = [client.chain.id, /** @type {const} */ ([BigInt(chainId), to])];
  const found = await callSystem(client, encodeFunctionData({ abi, functionName: "proxyOf", args }), signal);
  const proxy = decodeFunctionResult({ abi, functionName: "proxyOf", data: found });
  return run(leg({ chainId: home, address: systemAddress, abi, functionName: "open", args }), { ...call, chainId: home, to: proxy });
}

/** @param {Client} client @param {Address} address @param {AbortSignal} [signal] */
export async function isOpenProxy(client, address, signal) {
  const data = await callSystem(client, encodeFunctionData({ abi, functionName: "remoteOf", args: [address] }), signal);
  return decodeFunctionResult({ abi, functionName: "remoteOf", data })[0] !== 0n;
}
