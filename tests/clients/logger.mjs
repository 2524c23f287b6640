// A contract on chain 1 that logs on demand, for the tests of feeds.
// @ts-check

import { FAUCET, ask, connect, newUser, reached, rpc } from "./support.mjs";
import { urlAt } from "./tools/operator.mjs";

/** Deploys code that emits as many empty logs as its input's first word says. */
const LOGGER = "0x6f5f355b5f5fa0600190038060025700005f5260106010f3";

/** @param {any} log */
export const place = (log) => `${Number(log.blockNumber)}.${Number(log.logIndex)}`;

export async function newLogger() {
  const { contractAddress: address } = await connect(1, FAUCET).sendTransactionSync({ data: LOGGER });
  const { sign } = await newUser(1);
  let nonce = 0;
  /** @param {number} count */
  const signed = (count) => sign(nonce++, { to: address, gas: BigInt(30_000 + 410 * count), data: `0x${count.toString(16).padStart(64, "0")}` });
  /** Sends a call for each count, and gives their logs' places once they are sealed. @param {number[]} counts */
  const emit = async (...counts) => {
    const logs = [];
    for (const count of counts) logs.push((await rpc(1, "eth_sendRawTransactionSync", await signed(count))).logs);
    await reached("latest", logs.at(-1)[0].blockNumber);
    return logs.flat().map(place);
  };
  /** @param {number} gateway @returns {Promise<string>} */
  const filter = async (gateway) => (await ask(urlAt(gateway, 1), "eth_newFilter", { address })).result;
  return { address, signed, emit, filter };
}
