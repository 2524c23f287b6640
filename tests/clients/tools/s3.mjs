// @ts-check

import { spawn } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

/**
 * Runs SeaweedFS until this process ends, and puts its keys in the environment. Gives the URL of a prefix in its bucket.
 * @param {number} port the first of eight @returns {Promise<(prefix: string) => string>}
 */
export async function useS3(port) {
  const [dir, accessKey, secretKey] = [mkdtempSync(join(tmpdir(), "flotilla-s3-")), "flotilla", "only-for-this-test"];
  const identities = [{ name: "test", actions: ["Read", "Write", "List"], credentials: [{ accessKey, secretKey }] }];
  writeFileSync(join(dir, "users.json"), JSON.stringify({ identities }));
  const ports = ["s3", "filer", "master", "volume"].flatMap((name, place) => [`-${name}.port=${port + place}`, `-${name}.port.grpc=${port + 4 + place}`]);
  const flags = "-s3 -s3.config=users.json -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=16 -volume.max=32 -volume.minFreeSpace=0 -s3.port.iceberg=0 -s3.localSocket=s3.sock -filer.localSocket=filer.sock";
  // A file that fails while it loads runs no handler of "exit".
  const server = spawn("setpriv", ["--pdeathsig=KILL", "weed", "server", ...flags.split(" "), ...ports], { cwd: dir, stdio: "ignore" });
  server.unref();
  process.on("exit", () => {
    server.kill("SIGKILL");
    rmSync(dir, { recursive: true, maxRetries: 5 });
  });
  const makeBucket = () => fetch(`http://127.0.0.1:${port}`).then(() => fetch(`http://127.0.0.1:${port + 1}/buckets/records/`, { method: "POST" }));
  while (!(await makeBucket().then(({ ok }) => ok, () => false))) {
    if (server.exitCode !== null) throw new Error("SeaweedFS did not start");
    await sleep(50);
  }
  Object.assign(process.env, { AWS_ACCESS_KEY_ID: accessKey, AWS_SECRET_ACCESS_KEY: secretKey, AWS_SESSION_TOKEN: "" });
  return (prefix) => `s3://records/${prefix}?endpoint=http://127.0.0.1:${port}&region=local`;
}

/** The address of a folder on the server's file interface, which needs no keys. @param {string} url from `useS3` */
function filed(url) {
  const { pathname, searchParams } = new URL(url);
  return `http://127.0.0.1:${Number(new URL(`${searchParams.get("endpoint")}`).port) + 1}/buckets/records${pathname}/`;
}

/** @param {string} url @returns {Promise<string[]>} */
export async function namesIn(url) {
  const { Entries } = await (await fetch(filed(url), { headers: { accept: "application/json" } })).json();
  return Entries.map((/** @type {{ FullPath: string }} */ entry) => basename(entry.FullPath));
}

/** @param {string} url */
export async function removeFolder(url) {
  if (!(await fetch(`${filed(url)}?recursive=true`, { method: "DELETE" })).ok) throw new Error(`cannot remove ${url}`);
}
