// Safe 1.5.0, as its package builds it.
// @ts-check

import { concat, encodePacked, parseEventLogs, size, zeroAddress } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { call, chainIds, declaring, deploy, packaged, read, send } from "../contracts.mjs";
import { compileFile } from "../support.mjs";

/** @import { Hex, PrivateKeyAccount } from "viem" */
/** @import { Call, Contract } from "../contracts.mjs" */
/** @typedef {Contract & { owners: PrivateKeyAccount[] }} Safe */

const BUILD = "@safe-global/safe-smart-account/build/artifacts/contracts";
const DELEGATE_CALL = 1;
export const { SafeLink } = compileFile("../../contracts/accounts/SafeLink.sol");

/** Deploys Safe's contracts and the module on `chains`. @param {number[]} chains */
export async function setUpSafes(chains) {
  const singleton = await deploy(chains, packaged(`${BUILD}/SafeL2.sol/SafeL2`));
  const factory = await deploy(chains, packaged(`${BUILD}/proxies/SafeProxyFactory.sol/SafeProxyFactory`));
  const link = await deploy(chains, SafeLink);

  /** A 2-of-2 Safe at one address on `where`, with 1,000 wei and the module on each. @returns {Promise<Safe>} */
  async function newSafe(where = chains) {
    const owners = [0, 1].map(() => privateKeyToAccount(generatePrivateKey()));
    const setup = call(singleton, "setup", owners.map(({ address }) => address), 2n, zeroAddress, "0x", zeroAddress, zeroAddress, 0n, zeroAddress);
    const [{ logs }] = await Promise.all(where.map((chain) => send(chain, call(factory, "createProxyWithNonce", singleton.address, setup.data, 0n))));
    const [{ address }] = parseEventLogs({ abi: singleton.abi, eventName: "SafeSetup", logs });
    const safe = { abi: singleton.abi, address, owners };
    for (const chain of where) {
      await send(chain, { to: address, value: 1000n });
      await send(chain, await signed(chain, safe, call(safe, "enableModule", link.address)));
    }
    return safe;
  }

  /** Has the Safe on `chain` obey itself on `from`. @param {number} chain @param {Safe} safe @param {number[]} from */
  const allow = async (chain, safe, ...from) => ({
    ...(await signed(chain, safe, call(link, "allow", chainIds(...from)))),
    accessList: declaring(...from),
  });
  return { link, newSafe, allow };
}

/** The `execTransaction` that anyone can relay. @param {number} chain @param {Safe} safe @param {Call} call */
export async function signed(chain, safe, { to, value = 0n, data = "0x" }, safeTxGas = 0n, operation = 0) {
  const fields = [to, value, data, operation, safeTxGas, 0n, 0n, zeroAddress, zeroAddress];
  /** @type {Hex} */
  const hash = await read(chain, safe, "getTransactionHash", ...fields, await read(chain, safe, "nonce"));
  const signers = safe.owners.toSorted((a, b) => (BigInt(a.address) < BigInt(b.address) ? -1 : 1));
  return call(safe, "execTransaction", ...fields, concat(await Promise.all(signers.map((owner) => owner.sign({ hash })))));
}

/** The same for several calls, through Safe's MultiSend. @param {number} chain @param {Safe} safe @param {Call[]} calls */
export async function signedBatch(chain, safe, calls) {
  const multiSend = await deploy([chain], packaged(`${BUILD}/libraries/MultiSendCallOnly.sol/MultiSendCallOnly`));
  const types = ["uint8", "address", "uint256", "uint256", "bytes"];
  const packed = calls.map(({ to, data = "0x" }) => encodePacked(types, [0, to, 0n, BigInt(size(data)), data]));
  return signed(chain, safe, call(multiSend, "multiSend", concat(packed)), 0n, DELEGATE_CALL);
}
