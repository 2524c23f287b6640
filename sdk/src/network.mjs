// A network's chains, as viem and wagmi take them.

import { createClient, http } from "viem";
import { getStatus } from "./gateway.mjs";
import { nonceKeyIn } from "./nonces.mjs";

/** @import { AccessList, Chain } from "viem" */
/** @typedef {{ name?: string, nativeCurrency?: Chain["nativeCurrency"] }} Names */
/**
 * @typedef {object} Network
 * @property {readonly [Chain, ...Chain[]]} chains
 * @property {(number: number) => Chain} chain The chain with this number, which counts from 1.
 */

const MULTICALL3 = "0xcA11bde05977b3631167028862bE2a173976CA11";
const COIN = { name: "Coin", symbol: "COIN", decimals: 18 };

/**
 * Asks a gateway which chains its network has.
 * @param {string} url such as `http://127.0.0.1:8545`
 * @param {Names} [names]
 * @returns {Promise<Network>}
 */
export async function getNetwork(url, names) {
  const { chainIdBase, chains, slotMs } = await getStatus(createClient({ transport: http(endpoint(url, "any")) }));
  return defineNetwork({ ...names, url, chainIdBase, chains, slotMs });
}

/**
 * The same with no request, for a configuration that cannot wait.
 * @param {Names & { url: string, chainIdBase: number, chains?: number, slotMs?: number }} network
 * @returns {Network}
 */
export function defineNetwork({ url, chainIdBase, chains: count = 64, slotMs = 2500, name = "Flotilla", nativeCurrency = COIN }) {
  if (!Number.isSafeInteger(chainIdBase) || chainIdBase < 0 || chainIdBase % 100 !== 0) {
    throw new RangeError(`chainIdBase is ${chainIdBase}, but must be a number that is a multiple of 100`);
  }
  if (!Number.isInteger(count) || count < 1 || count > 64) throw new RangeError(`chains is ${count}, but must be from 1 to 64`);

  /** @param {number} number @returns {Chain} */
  function chain(number) {
    if (!Number.isInteger(number) || number < 1 || number > count) {
      throw new RangeError(`there is no chain ${number}: this network's are numbered from 1 to ${count}`);
    }
    const rpc = endpoint(url, `chain/${number}`);
    return {
      id: chainIdBase + number,
      name: `${name} ${number}`,
      nativeCurrency,
      blockTime: slotMs,
      rpcUrls: { default: { http: [rpc], webSocket: [rpc.replace(/^http/, "ws")] } },
      contracts: { multicall3: { address: MULTICALL3 } },
      transactionReplacement: { getKey: placeOf },
    };
  }
  return { chains: [chain(1), ...Array.from({ length: count - 1 }, (_, index) => chain(index + 2))], chain };
}

/** A transaction replaces another only if their nonce keys are equal too. @param {{ nonce: number, accessList?: AccessList }} transaction */
const placeOf = ({ nonce, accessList }) => `${nonceKeyIn(accessList ?? [])} ${nonce}`;

/** @param {string} gateway @param {string} path */
function endpoint(gateway, path) {
  const url = new URL(gateway);
  const root = url.pathname.replace(/\/$/, "");
  if (!/^https?:$/.test(url.protocol) || /\/(any|chain\/\d+)$/.test(root)) {
    throw new TypeError(`${gateway} is not a gateway's own URL, such as http://127.0.0.1:8545`);
  }
  url.pathname = `${root}/${path}`;
  return url.href;
}
