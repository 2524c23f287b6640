// The bridge to Ethereum. A token is always named by its address there, and ETH by the zero address.

import { encodeFunctionData, parseAbi, parseEventLogs, TransactionReceiptNotFoundError, zeroAddress } from "viem";
import { readContract } from "viem/actions";
import { findReceipt } from "./gateway.mjs";
import { getTransactionStatus } from "./lookups.mjs";
import { refuseSurplus, wholeNumber } from "./numbers.mjs";
import { run, systemAbi, systemAddress } from "./system.mjs";

/** @import { Address, Client, Hash, Hex } from "viem" */
/** @import { ChainId } from "./system.mjs" */

/** On chain 1. */
export const bridgeAddress = "0x000000000000000000000000000000000000f108";

export const bridgeAbi = parseAbi([
  "function portal() view returns (address)",
  "function wrapped(address token) view returns (address)",
  "function withdraw(address token, uint256 amount, address to) payable returns (uint256 index)",
  "function retry(uint256 index)",
  "function sendBack(uint256 index)",
  "function prove(uint256 index, uint256 count) view returns ((address token, address to, uint256 amount), bytes32[])",
  "event Delivered(uint256 indexed index)",
  "event Credited(uint256 indexed index)",
  "event Withdrawn(uint256 indexed index, address indexed token, address indexed to, uint256 amount)",
  "error BadArgument()",
  "error NoCredit()",
  "error NotAllowed()",
]);

export const portalAbi = parseAbi([
  "function deposit(address token, uint128 amount, uint8 chain, address to) payable",
  "function claim(uint256 number, uint256 index, (address token, address to, uint256 amount) withdrawal, bytes32[] proof)",
  "function paid(uint256 index) view returns (uint256)",
  "function lastCheckpoint() view returns (uint256)",
  "function isPayable(uint256 number) view returns (bool)",
  "function checkpoints(uint256 number) view returns (uint64 slot, uint64 delivered, uint64 served, uint64 withdrawals)",
  "event Enqueued(uint256 indexed index, (uint8 chain, address token, address from, address to, uint128 amount, bytes data) message)",
  "error BadArgument()",
  "error NotListed()",
  "error UnsupportedToken()",
  "error EnforcedPause()",
  "error Frozen()",
  "error AlreadyPaid()",
  "error CapReached()",
]);

/**
 * A call for `send` on that chain, which withdraws the signer's coin or tokens to an address on Ethereum.
 * @param {{ chainId: ChainId, token?: Address, amount: bigint, to: Address }} withdrawal
 * @returns {{ to: Address, data: Hex, value: bigint }}
 */
export function withdrawal({ chainId, token = zeroAddress, amount: given, to, ...rest }) {
  refuseSurplus(rest, "a withdrawal");
  const amount = wholeNumber("amount", given);
  const data = encodeFunctionData({ abi: bridgeAbi, functionName: "withdraw", args: [token, amount, to] });
  const [first, value] = [(BigInt(chainId) / 100n) * 100n + 1n, token === zeroAddress ? amount : 0n];
  // A leg, unlike a plain call, reverts if the network has no bridge.
  if (BigInt(chainId) === first) return { ...run({ chainId, to: bridgeAddress, value, data }), value: 0n };
  return { to: systemAddress, value, data: encodeFunctionData({ abi: systemAbi, functionName: "callOn", args: [first, bridgeAddress, data] }) };
}

/**
 * The calls for `writeContract` on Ethereum that pay a transaction's withdrawals, or `null` if it is too early.
 * @param {Client} client of chain 1 @param {{ ethereum: Client, hash: Hash }} parameters
 */
export async function getClaims(client, { ethereum, hash }) {
  // A reorg can change a withdrawal's index.
  const status = await getTransactionStatus(client, { hash });
  if (status.state !== "final") return null;
  const receipt = await findReceipt(client, hash, status);
  if (!receipt) throw new TransactionReceiptNotFoundError({ hash });
  const logs = receipt.logs.filter(({ address }) => address === bridgeAddress);
  const indexes = parseEventLogs({ abi: bridgeAbi, eventName: "Withdrawn", logs }).map(({ args }) => args.index);

  // Once the network has ended, a follower refuses `latest`.
  const bridge = /** @type {const} */ ({ address: bridgeAddress, abi: bridgeAbi, blockTag: "finalized" });
  const portal = { address: await readContract(client, { ...bridge, functionName: "portal" }), abi: portalAbi };
  const last = await readContract(ethereum, { ...portal, functionName: "lastCheckpoint" });
  const number = (await readContract(ethereum, { ...portal, functionName: "isPayable", args: [last] })) ? last : last - 1n;
  const [, , , count] = await readContract(ethereum, { ...portal, functionName: "checkpoints", args: [number] });
  if (indexes.some((index) => index >= count)) return null;

  /** @param {bigint} index */
  async function claim(index) {
    const proof = await readContract(client, { ...bridge, functionName: "prove", args: [index, count] });
    return /** @type {const} */ ({ ...portal, functionName: "claim", args: [number, index, ...proof] });
  }
  return Promise.all(indexes.map(claim));
}
