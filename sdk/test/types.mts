// Compiled against the packed package, and never run.

import { UnknownOutcomeError, createSender, declareChains, getNetwork, leg, resend, run, send, waitForFinality, write, type Receipt } from "@flotilla/sdk";
import { createConfig, getConnectorClient, sendTransaction, simulateContract } from "@wagmi/core";
import { createClient, createPublicClient, createWalletClient, http, parseAbi, zeroAddress, type Hex } from "viem";
import { privateKeyToAccount } from "viem/accounts";

const network = await getNetwork("http://127.0.0.1:8545");
const chain = network.chain(7);
const client = createWalletClient({ account: privateKeyToAccount("0x"), chain, transport: http() });
const desk = { chainId: chain.id, address: zeroAddress, abi: parseAbi(["function sell(uint256)", "function price() view returns (uint256)"]) } as const;
const sale = { ...desk, functionName: "sell", args: [1n] } as const;

try {
  const receipt: Receipt = await write(client, { ...desk, functionName: "sell", args: [1n], onSigned: ({ raw }) => raw satisfies Hex });
  const final = await waitForFinality(createPublicClient({ chain, transport: http() }), { hash: receipt.transactionHash });
  final.revertReason satisfies Hex | undefined;
} catch (error) {
  if (error instanceof UnknownOutcomeError && error.raw) await resend(client, { raw: error.raw });
}
await send(client, run(leg(sale), { chainId: 1, to: zeroAddress, value: 1n }));

const sender = createSender(client, { chainIds: [], expiresInMs: 250 });
(await sender.write({ ...sale, gas: 90_000n })) satisfies Receipt;

// @ts-expect-error: a sender chooses the nonce
await sender.send({ to: zeroAddress, nonce: 1 });
// @ts-expect-error: no such function
await write(client, { ...desk, functionName: "buy", args: [1n] });
// @ts-expect-error: the wrong argument
await write(client, { ...desk, functionName: "sell", args: ["1"] });
// @ts-expect-error: no argument
leg({ ...desk, functionName: "sell" });
// @ts-expect-error: not a bigint
await send(client, { to: zeroAddress, value: 1 });

const config = createConfig({ chains: network.chains, client: ({ chain }) => createClient({ chain, transport: http() }) });
const wallet = await getConnectorClient(config);
await write(wallet, sale);
await write(wallet, (await simulateContract(config, sale)).request);
await sendTransaction(config, await declareChains(wallet, run(leg(sale))));
await client.sendTransaction(await declareChains(client, run(leg(sale))));
