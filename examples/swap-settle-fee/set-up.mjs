// Deploys Uniswap V2 and a desk on chain 7, a settlement ledger on chain 12 and a fee box on chain 40.

import { createRequire } from "node:module";
import { write } from "@flotilla/sdk";
import { getContractAddress, maxUint256, parseEther, zeroAddress } from "viem";
import { compile, connect, deploy } from "../flotilla.mjs";

/** @import { Artifact, devAccount } from "../flotilla.mjs" */

/** Uniswap's own build, unmodified. @param {string} name @returns {Artifact} */
function uniswap(name) {
  const { abi, bytecode } = createRequire(import.meta.url)(`@uniswap/${name}.json`);
  return { abi, bytecode: `0x${bytecode}` };
}

/** @param {ReturnType<typeof devAccount>} trader */
export async function setUp(trader) {
  const { Desk, Settlement, FeeBox } = compile(new URL("SwapSettleFee.sol", import.meta.url));
  const [market, ledger, till] = [7, 12, 40].map((number) => connect(number, trader));

  const base = await deploy(market, uniswap("v2-core/build/ERC20"), [parseEther("1000000")]);
  const quote = await deploy(market, uniswap("v2-core/build/ERC20"), [parseEther("1000000")]);
  const factory = await deploy(market, uniswap("v2-core/build/UniswapV2Factory"), [zeroAddress]);
  const router = await deploy(market, uniswap("v2-periphery/build/UniswapV2Router02"), [factory.address, zeroAddress]);
  const path = [base.address, quote.address];
  for (const token of [base, quote]) await write(market, { ...token, functionName: "approve", args: [router.address, maxUint256] });
  const reserves = [parseEther("1000"), parseEther("2000")];
  await write(market, { ...router, functionName: "addLiquidity", args: [...path, ...reserves, 0n, 0n, trader.address, maxUint256] });

  // The desk and the ledger name each other, so one address is worked out ahead.
  const nonce = BigInt(await market.getTransactionCount(trader));
  const settlement = await deploy(ledger, Settlement, [market.chain.id, getContractAddress({ from: trader.address, nonce })]);
  const desk = await deploy(market, Desk, [router.address, path, ledger.chain.id, settlement.address]);
  await write(market, { ...base, functionName: "approve", args: [desk.address, maxUint256] });
  const feeBox = await deploy(till, FeeBox);
  return { market, ledger, till, base, quote, router, desk, settlement, feeBox };
}
