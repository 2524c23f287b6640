// Works out which chains a call touches, and declares them.

import { decodeFunctionData, encodeFunctionData, formatTransactionRequest, isAddressEqual, zeroAddress } from "viem";
import { parseAccount } from "viem/utils";
import { RefusedError, RevertedError } from "./errors.mjs";
import { read, replyOf } from "./gateway.mjs";
import { amountOf, checkData, optionalNumber, refuseSurplus } from "./numbers.mjs";
import { isOpenProxy } from "./proxies.mjs";
import { declaration, run, systemAbi, systemAddress } from "./system.mjs";

/** @import { Abi, AccessList, Account, Address, Client, ContractFunctionParameters, Hex, SignedAuthorizationList } from "viem" */
/** @import { ChainId, Leg } from "./system.mjs" */
/** @typedef {{ to?: Address, data?: Hex, value?: bigint, authorizationList?: SignedAuthorizationList }} Call */
/** @typedef {Call & { accessList?: AccessList, gas: bigint }} DeclaredCall */
/**
 * @typedef {object} DeclareOptions
 * @property {Account | Address | null} [account] The signer, if it is not the client's.
 * @property {readonly ChainId[]} [chainIds] The chains to declare. By default a simulation finds them.
 * @property {"accessList" | "run"} [declareBy] By default `run` for a wallet, which may drop an access list.
 * @property {bigint} [gas] Skips the estimate, and so its check for a revert.
 * @property {bigint} [maxFeePerGas] By default just over twice the base fee, or the wallet's choice.
 * @property {Abi} [abi] Errors to decode, besides Flotilla's.
 * @property {AbortSignal} [signal]
 */

/** A gateway of 0.4.0 gives a simulation only the gas that the balance buys. @param {unknown} error */
const lacksFunds = (error) => /^(insufficient funds|intrinsic gas too low)/.test(replyOf(error)?.details ?? "");
/** @param {unknown} error */
const offersTooLittle = (error) => replyOf(error)?.details?.startsWith("max fee per gas less than");

/** @param {Client} client @param {Account | Address | null | undefined} account */
export function signerOf({ chain, account: own }, account) {
  account ??= own;
  if (!chain) throw new TypeError("the client has no chain");
  if (!account) throw new TypeError("the client has no account, and none was given");
  /** @type {Account} */
  const signer = parseAccount(account);
  if (signer.type === "smart") throw new TypeError("a smart account sends through its bundler, which declares the chains");
  return { chain, signer };
}

/** A contract's function as a call, with any options. @param {ContractFunctionParameters} parameters */
export function callOf({ abi, address, functionName, args, ...options }) {
  if (!address) throw new TypeError("the contract has no address");
  return { ...options, abi, to: address, data: encodeFunctionData({ abi, functionName, args }) };
}

/**
 * The call with its chains declared and its gas estimated, as `sendTransaction` of viem or wagmi takes it.
 * @param {Client} client of the home chain @param {Call & DeclareOptions} parameters
 * @returns {Promise<DeclaredCall>}
 */
export async function declareChains(client, parameters) {
  // With no fee given, someone else may pay.
  return declare(client, parameters, { signerPays: parameters.maxFeePerGas !== undefined });
}

/**
 * @param {Client} client @param {Call & DeclareOptions} parameters
 * @param {{ signerPays: boolean, naming?: AccessList }} terms whether a signer that cannot pay for the gas is refused, and what
 *   the simulations list besides
 * @returns {Promise<DeclaredCall>}
 */
export async function declare(client, parameters, { signerPays, naming }) {
  let { account, chainIds, declareBy, gas, maxFeePerGas, abi, signal, to, data, value, authorizationList, ...rest } = parameters;
  refuseSurplus(rest, "this action");
  checkData(data);
  [gas, maxFeePerGas, value] = [optionalNumber("gas", gas), optionalNumber("maxFeePerGas", maxFeePerGas), amountOf(parameters)];
  if (!to && (!data || data === "0x")) throw new TypeError("a call needs `to`, or `data` to create a contract");
  // A payment's memo would run as a constructor, and the coin would be lost.
  if (!to && value && "to" in parameters) throw new TypeError("`to` is empty: to create a contract with coin, leave it out");
  const { chain, signer } = signerOf(client, account);
  if (declareBy && declareBy !== "accessList" && declareBy !== "run") throw new TypeError('declareBy must be "accessList" or "run"');
  const foreign = chainIds?.find((id) => BigInt(id) / 100n !== BigInt(chain.id) / 100n);
  if (foreign !== undefined) throw new RangeError(`${foreign} is not a chain id of this network, as ${chain.id} is`);

  /** @param {string} method @param {Call & { accessList?: AccessList }} call @param {bigint} [fee] */
  const simulateAt = (method, call, fee) =>
    read(client, method, [formatTransactionRequest({ ...call, ...(naming && { accessList: [...(call.accessList ?? []), ...naming] }), from: signer.address, maxFeePerGas: fee }), "latest"], signal).catch((cause) => {
      // With no fee, it lacks even the value.
      if (fee === undefined && lacksFunds(cause)) throw new RefusedError({ cause });
      throw replyOf(cause)?.code === 3 ? new RevertedError({ cause, abi }) : cause;
    });
  let fee = maxFeePerGas;
  /** With no fee, code would read a gas price of zero. @param {string} method @param {Call} call */
  async function simulate(method, call) {
    fee ??= BigInt(await read(client, "eth_gasPrice", [], signal));
    return simulateAt(method, call, fee).catch((cause) => {
      if (!lacksFunds(cause) && !offersTooLittle(cause)) throw cause;
      // A fee that was only quoted binds nobody, and a whole access list costs more than what is sent.
      const isBinding = lacksFunds(cause) ? signerPays : maxFeePerGas !== undefined;
      if (!isBinding || method === "eth_createAccessList") return simulateAt(method, call);
      throw new RefusedError({ cause });
    });
  }

  const call = { ...(to && { to }), data, ...(value !== undefined && { value }), authorizationList };
  // A call that reverts has a list too. Its estimate then gives the reason.
  chainIds ??= chainsIn((await simulate("eth_createAccessList", call)).accessList);
  const others = chainIds.filter((id) => Number(id) !== chain.id);
  // A proxy stops after its sweep only if the transaction itself calls it.
  const isSweep = async (/** @type {Address} */ target) => others.length > 0 && !value && (data ?? "0x") === "0x" && isOpenProxy(client, target, signal);
  declareBy ??= signer.type === "local" || !to || (await isSweep(to)) ? "accessList" : "run";
  const changes = () => (declareBy === "run" ? asRun(call, chain.id, others) : { accessList: declaration(others) });
  const declared = others.length > 0 ? { ...call, ...changes() } : call;
  return { ...declared, gas: gas ?? BigInt(await simulate("eth_estimateGas", declared)) };
}

/** @param {AccessList} accessList */
const chainsIn = (accessList) =>
  accessList.filter(({ address }) => isAddressEqual(address, systemAddress)).flatMap(({ storageKeys }) => storageKeys.map(BigInt));

/**
 * An empty leg declares its chain. It calls the zero address, because the signer's own may have code there.
 * @param {Call} call @param {ChainId} home @param {ChainId[]} others
 */
const asRun = (call, home, others) => ({
  ...run(...legsOf(call, home), ...others.map((chainId) => ({ chainId, to: zeroAddress }))),
  value: undefined,
});

/** @param {Call} call @param {ChainId} home @returns {readonly Leg[]} */
function legsOf({ to, data, value }, home) {
  if (!to) throw new TypeError("a run cannot create a contract");
  const called = data && isAddressEqual(to, systemAddress) ? decodeFunctionData({ abi: systemAbi, data }) : undefined;
  if (called?.functionName !== "run") return [{ chainId: home, to, data, value: value ?? 0n }];
  if (value) throw new TypeError("a run takes no value: give it to a leg");
  return called.args[0];
}
