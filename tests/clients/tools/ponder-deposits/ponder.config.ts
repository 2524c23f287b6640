import { createConfig } from "ponder";
import { parseAbi } from "viem";

const { CHAINS, PAYEE, START_BLOCK, END_BLOCK } = process.env;
const chains: Record<string, { id: number; rpc: string }> = JSON.parse(CHAINS ?? "");

export default createConfig({
  chains,
  contracts: {
    Coin: {
      chain: Object.fromEntries(Object.keys(chains).map((name) => [name, {}])),
      abi: parseAbi(["event Transfer(address indexed from, address indexed to, uint256 amount)"]),
      address: "0xfffffffffffffffffffffffffffffffffffffffe",
      filter: { event: "Transfer", args: { to: PAYEE as `0x${string}` } },
      startBlock: Number(START_BLOCK),
      endBlock: END_BLOCK ? Number(END_BLOCK) : undefined,
    },
  },
});
