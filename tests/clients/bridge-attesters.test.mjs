// What attesters sign and refuse. Slots are long enough for two reorgs of one, and genesis has a token that nothing backs.
// @ts-check

import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { concat, getCreate2Address, keccak256, pad, zeroHash } from "viem";
import { generatePrivateKey, privateKeyToAddress } from "viem/accounts";
import { useOwnCluster } from "./tools/cluster.mjs";

if (process.env.FLOTILLA_SECOND_PORT) {
  const contracts = (process.env.FLOTILLA_BRIDGE_CONTRACTS = join(import.meta.dirname, "../../contracts/bridge"));
  const [key, token, dir] = [generatePrivateKey(), pad("0x7070", { size: 20 }), mkdtempSync(join(tmpdir(), "flotilla-alloc-"))];
  const { bytecode } = JSON.parse(readFileSync(join(contracts, "out/Wrapped.json"), "utf8"));
  const wrapped = getCreate2Address({ from: "0x4e59b44847b379578588920cA78FbF26c0B4956C", salt: pad(token), bytecode });
  const storage = { [keccak256(concat([pad(privateKeyToAddress(key)), zeroHash]))]: pad("0x09") };
  writeFileSync(join(dir, "alloc.json"), JSON.stringify({ [wrapped]: { code: "0x00", storage } }));
  await useOwnCluster("--bridge", "--chains", "2", "--chain-nodes", "2", "--slot-ms", "1500", "--gateways", "1", "--alloc", `2=${join(dir, "alloc.json")}`);
  rmSync(dir, { recursive: true });
  (await import("./bridge/attesters.mjs")).testPlanted(token, key);
}
