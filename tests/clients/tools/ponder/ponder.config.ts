import { createConfig } from "ponder";
import { parseAbi } from "viem";

const { RPC_URL, CHAIN_ID, COUNTER, START_BLOCK } = process.env;

export default createConfig({
  chains: { flotilla: { id: Number(CHAIN_ID), rpc: RPC_URL, pollingInterval: 200 } },
  contracts: {
    Counter: {
      chain: "flotilla",
      abi: parseAbi(["function add(uint256 amount) payable returns (uint256)", "event Added(address indexed by, uint256 indexed amount, uint256 count)"]),
      address: COUNTER as `0x${string}`,
      startBlock: Number(START_BLOCK),
      includeCallTraces: true,
    },
  },
});
