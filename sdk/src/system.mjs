// The system contract, and the calls that it takes.

import { encodeFunctionData, parseAbi, toHex } from "viem";
import { amountOf, checkData, refuseSurplus, wholeNumber } from "./numbers.mjs";

/** @import { Abi, AccessList, Address, ContractFunctionArgs, ContractFunctionName, ContractFunctionParameters, Hex } from "viem" */
/** @typedef {number | bigint} ChainId */
/** @typedef {{ chainId: ChainId, to: Address, value?: bigint, data?: Hex }} Leg */
/** @typedef {"nonpayable" | "payable"} Writing */

export const systemAddress = "0x000000000000000000000000000000000000f107";

/** What `IChains` and `Chains` revert with. Add it to a contract's ABI, and viem and wagmi decode those too. */
export const errorsAbi = parseAbi([
  "error UndeclaredChain(uint256 chainId)",
  "error UnknownChain(uint256 chainId)",
  "error LegFailed(uint256 index, uint256 chainId)",
  "error NoCode(uint256 chainId, address target)",
  "error WrongSender(address sender)",
]);

export const systemAbi = /** @type {const} */ ([
  ...parseAbi([
    "function run((uint256 chainId, address to, uint256 value, bytes data)[] legs) returns (bytes[] results)",
    "function callOn(uint256 chainId, address to, bytes data) payable returns (bytes)",
    "function readOn(uint256 chainId, address to, bytes data) view returns (bytes)",
    "function proxyOf(uint256 chainId, address target) view returns (address)",
    "function open(uint256 chainId, address target) returns (address proxy)",
    "function declare(uint256[] chainIds)",
    "function remoteOf(address proxy) view returns (uint256 chainId, address target)",
  ]),
  ...errorsAbi,
]);

/**
 * The access list that lets a transaction touch these chains.
 * @param {readonly ChainId[]} chainIds
 * @returns {AccessList}
 */
export function declaration(chainIds) {
  return chainIds.length > 0 ? [{ address: systemAddress, storageKeys: chainIds.map((id) => toHex(BigInt(id), { size: 32 })) }] : [];
}

/**
 * A call that makes each leg as the signer, all or none. A leg's value is spent on the leg's chain.
 * @param {Leg[]} legs
 * @returns {{ to: Address, data: Hex }}
 */
export function run(...legs) {
  const whole = legs.map((it) => {
    const { chainId, to, value: _, data, ...rest } = it;
    refuseSurplus(rest, "a leg");
    checkData(data);
    return { chainId: wholeNumber("chainId", chainId), to, value: amountOf(it) ?? 0n, data: data ?? "0x" };
  });
  return { to: systemAddress, data: encodeFunctionData({ abi: systemAbi, functionName: "run", args: [whole] }) };
}

/**
 * A leg that calls a contract's function.
 * @template {Abi} const abi
 * @template {ContractFunctionName<abi, Writing>} name
 * @template {ContractFunctionArgs<abi, Writing, name>} args
 * @param {ContractFunctionParameters<abi, Writing, name, args> & { chainId: ChainId, value?: bigint }} call
 * @returns {Leg}
 */
export function leg(call) {
  const { abi, address, functionName, args, chainId, value, ...rest } = /** @type {ContractFunctionParameters & { chainId: ChainId, value?: bigint }} */ (call);
  refuseSurplus(rest, "a leg");
  return { chainId, to: address, value, data: encodeFunctionData({ abi, functionName, args }) };
}
