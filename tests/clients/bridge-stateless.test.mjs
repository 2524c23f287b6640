// A bridge for an imported chain, where only chain nodes hold state and all else is on an S3 server.
// @ts-check

import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { concat, getCreate2Address, keccak256, pad, parseEther, toHex, zeroHash } from "viem";
import { generatePrivateKey, privateKeyToAddress } from "viem/accounts";
import { useOwnCluster } from "./tools/cluster.mjs";
import { useS3 } from "./tools/s3.mjs";

const { FLOTILLA_SECOND_PORT: port, FLOTILLA_BINARY: binary = "" } = process.env;
if (port) {
  const contracts = (process.env.FLOTILLA_BRIDGE_CONTRACTS = join(import.meta.dirname, "../../contracts/bridge"));
  const [s3, key, planted, dir] = [await useS3(Number(port) + 950), generatePrivateKey(), pad("0x7070", { size: 20 }), mkdtempSync(join(tmpdir(), "flotilla-dump-"))];
  process.on("exit", () => rmSync(dir, { recursive: true }));
  const { bytecode } = JSON.parse(readFileSync(join(contracts, "out/Wrapped.json"), "utf8"));
  const wrapped = getCreate2Address({ from: "0x4e59b44847b379578588920cA78FbF26c0B4956C", salt: pad(planted), bytecode });
  const [holder, dump] = [privateKeyToAddress(key), join(dir, "dump.json")];
  const others = Array.from({ length: 200 }, (_, number) => [toHex(0x100000 + number, { size: 20 }), { balance: "0x1" }]);
  const storage = { [keccak256(concat([pad(holder), zeroHash]))]: pad("0x09") };
  writeFileSync(dump, JSON.stringify({ ...Object.fromEntries(others), [holder]: { balance: toHex(parseEther("0.5")) }, [wrapped]: { code: "0x00", storage } }));
  execFileSync(binary, ["import", dump, "--chain", "2", "--block", "5000", "--to", s3("state")]);
  const places = ["--state", s3("state"), "--archive", s3("archive"), "--exports", s3("public")];
  await useOwnCluster("--bridge", ...places, "--chains", "2", "--chain-nodes", "2", "--hot", "2=4", "--slot-ms", "250", "--state-slots", "48", "--gateways", "1");
  (await import("./bridge/stateless.mjs")).testStateless({ s3, dump, key, planted });
}
