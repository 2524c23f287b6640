// EntryPoint 0.8 as its package builds it, OpenZeppelin's ERC-7579 account, and viem's view of that account.
// @ts-check

import { encodeAbiParameters, encodePacked, parseEther, parseEventLogs, zeroAddress, zeroHash } from "viem";
import { entryPoint08Abi, getUserOperationHash, toPackedUserOperation, toSmartAccount } from "viem/account-abstraction";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { call, chainIds, declaring, deploy, packaged, send, twin } from "../contracts.mjs";
import { FAUCET, chainId, compileFile, connect } from "../support.mjs";

/** @import { Hex, PrivateKeyAccount } from "viem" */
/** @import { Call, Contract } from "../contracts.mjs" */
/** @typedef {Contract & { owner: PrivateKeyAccount }} Modular */

export const [VALIDATOR, EXECUTOR, HOOK] = [1n, 2n, 4n];
const { ERC7579Link } = compileFile("../../contracts/accounts/ERC7579Link.sol");
const { ModularAccount, Sponsor } = compileFile("accounts/Accounts.sol");
/** At its usual address, from which bundlers tell its version. */
const entryPoint = twin(packaged("@account-abstraction/contracts/artifacts/EntryPoint"), [], "0x0a59dbff790c23c976a548690c27297883cc66b4c67024f9117b0238995e35e9");

/** The call by which `account` makes another. @param {Contract} account @param {Call} call */
export const execute = (account, { to, value = 0n, data = "0x" }) =>
  call(account, "execute", zeroHash, encodePacked(["address", "uint256", "bytes"], [to, value, data]));

/** Deploys an EntryPoint, a paymaster and the module on `chains`. @param {number[]} chains */
export async function setUpModular(chains) {
  for (const chain of chains) {
    if (!(await connect(chain, FAUCET).getCode(entryPoint))) await send(chain, entryPoint.creation);
  }
  const sponsor = await deploy(chains, Sponsor);
  const link = await deploy(chains, ERC7579Link);
  for (const chain of chains) await send(chain, { ...call(entryPoint, "depositTo", sponsor.address), value: parseEther("1") });

  /** At one address on every chain, with 1,000 wei on each. @param {"ERC-7579" | "EIP-7702"} kind @returns {Promise<Modular>} */
  async function newAccount(kind, implementation = ModularAccount) {
    const owner = privateKeyToAccount(generatePrivateKey());
    const delegates = kind === "EIP-7702";
    const code = await deploy(chains, implementation, [entryPoint.address, delegates ? zeroAddress : owner.address]);
    const address = delegates ? owner.address : code.address;
    for (const chain of chains) {
      const authorizationList = delegates ? [await owner.signAuthorization({ address: code.address, chainId: chainId(chain), nonce: 0 })] : undefined;
      await connect(chain, FAUCET).sendTransactionSync({ to: address, value: 1000n, authorizationList });
    }
    return { abi: code.abi, address, owner };
  }

  /** The call that makes the module the account's hook. @param {Modular} account */
  const hook = (account) => call(account, "installModule", HOOK, link.address, "0x");

  /** The call that installs the module, obeying `from`. @param {Modular} account @param {number[]} from */
  const install = (account, ...from) =>
    call(account, "installModule", EXECUTOR, link.address, from.length ? encodeAbiParameters([{ type: "uint256[]" }], [chainIds(...from)]) : "0x");

  /** @param {number} chain @param {Modular} account */
  const smartAccount = (chain, account) =>
    toSmartAccount({
      client: connect(chain, FAUCET),
      entryPoint: { abi: entryPoint08Abi, address: entryPoint.address, version: "0.8" },
      getAddress: async () => account.address,
      getFactoryArgs: async () => ({}),
      encodeCalls: async ([only]) => execute(account, only).data,
      getStubSignature: () => account.owner.sign({ hash: zeroHash }),
      signMessage: account.owner.signMessage,
      signTypedData: account.owner.signTypedData,
      signUserOperation: (operation) =>
        account.owner.sign({
          hash: getUserOperationHash({
            chainId: chainId(chain),
            entryPointAddress: entryPoint.address,
            entryPointVersion: "0.8",
            userOperation: { ...operation, sender: account.address },
          }),
        }),
    });

  /** A sponsored operation, as the `handleOps` that anyone can send. @param {number} chain @param {Modular} account @param {Call} request */
  async function operation(chain, account, request) {
    const smart = await smartAccount(chain, account);
    const fields = {
      sender: account.address,
      nonce: await smart.getNonce(),
      callData: await smart.encodeCalls([request]),
      callGasLimit: 600_000n,
      verificationGasLimit: 200_000n,
      preVerificationGas: 50_000n,
      maxFeePerGas: 10n ** 9n,
      maxPriorityFeePerGas: 0n,
      paymaster: sponsor.address,
      paymasterVerificationGasLimit: 50_000n,
      paymasterPostOpGasLimit: 0n,
    };
    return toPackedUserOperation({ ...fields, signature: await smart.signUserOperation({ ...fields, signature: "0x" }) });
  }

  /** @param {unknown} packed */
  const handleOps = (packed) => ({ ...call(entryPoint, "handleOps", [packed], FAUCET.address), accessList: declaring(...chains) });

  /** Gives the operation's revert data, if any. @param {Parameters<typeof operation>} args @returns {Promise<Hex | undefined>} */
  async function operate(...args) {
    const { logs } = await send(args[0], handleOps(await operation(...args)));
    /** @type {any[]} */
    const [first] = parseEventLogs({ abi: entryPoint.abi, eventName: ["UserOperationRevertReason", "UserOperationEvent"], logs });
    return first.args.success ? undefined : (first.args.revertReason ?? "0x");
  }

  return { entryPoint, sponsor, link, newAccount, hook, install, smartAccount, operation, handleOps, operate };
}
