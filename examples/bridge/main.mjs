// A new account deposits ETH from Ethereum, trades across three chains, and withdraws. It needs `flotilla up --bridge`.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { bridgeAbi, bridgeAddress, getClaims, leg, portalAbi, run, send, withdrawal } from "@flotilla/sdk";
import { createWalletClient, formatEther, http, parseEther, publicActions, zeroAddress } from "viem";
import { english, generateMnemonic, mnemonicToAccount } from "viem/accounts";
import { anvil } from "viem/chains";
import { connect, devAccount, read } from "../flotilla.mjs";
import { setUp } from "../swap-settle-fee/set-up.mjs";

/** @template T @param {() => Promise<T>} probe */
async function until(probe) {
  for (; ; await sleep(500)) {
    const value = await probe();
    if (value) return value;
  }
}

const trader = mnemonicToAccount(generateMnemonic(english));
const first = connect(1, trader);
assert.ok(await first.getCode({ address: bridgeAddress }), "this network has no bridge: start one with `flotilla up --bridge`");
const portal = { abi: portalAbi, address: await first.readContract({ address: bridgeAddress, abi: bridgeAbi, functionName: "portal" }) };

// `up` runs its anvil 900 ports after the gateway.
const gateway = new URL(first.chain.rpcUrls.default.http[0]);
const transport = http(`http://${gateway.hostname}:${Number(gateway.port) + 900}`);
const ethereum = createWalletClient({ account: devAccount(1), chain: anvil, transport, pollingInterval: 250 }).extend(publicActions);

const [deposited, withdrawn] = [parseEther("1"), parseEther("0.9")];
for (const chain of [7, 12, 40]) {
  await ethereum.writeContractSync({ ...portal, functionName: "deposit", args: [zeroAddress, deposited, chain, trader.address], value: deposited });
}
// Deposits arrive in order, once Ethereum has finalized them.
await until(() => connect(40, trader).getBalance(trader));
console.log(`deposited ${formatEther(deposited)} ETH to each of chains 7, 12 and 40`);

const { market, till, desk, settlement, feeBox } = await setUp(trader);
const sale = leg({ ...desk, functionName: "sell", args: [parseEther("10"), parseEther("19")] });
await send(market, run(sale, leg({ ...feeBox, functionName: "pay", value: parseEther("0.05") })));
console.log(`sold on chain 7, settled ${formatEther(await read(settlement, "settled", [trader.address]))} on chain 12, and paid on chain 40`);

const { transactionHash: hash } = await send(till, withdrawal({ chainId: till.chain.id, amount: withdrawn, to: trader.address }));
const [claim] = await until(() => getClaims(first, { ethereum, hash }));
await ethereum.writeContractSync(claim);
assert.equal(await ethereum.getBalance(trader), withdrawn);
console.log(`withdrew ${formatEther(withdrawn)} ETH from chain 40 to ${trader.address} on Ethereum`);
