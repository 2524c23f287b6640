// Today's programs on the contracts that release 0.4.0 deployed, which cannot change. The archive has that release's sources.
// @ts-check

import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync, symlinkSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { testBridge } from "./bridge/suite.mjs";

if (process.env.FLOTILLA_SECOND_PORT) {
  const root = mkdtempSync(join(tmpdir(), "flotilla-contracts-"));
  process.on("exit", () => rmSync(root, { recursive: true }));
  const contracts = join(root, "contracts/bridge");
  execFileSync("tar", ["xzf", join(import.meta.dirname, "bridge/contracts-0.4.0.tar.gz"), "-C", root]);
  symlinkSync(join(import.meta.dirname, "../../contracts/bridge/node_modules"), join(contracts, "node_modules"));
  execFileSync(process.execPath, [join(contracts, "build.mjs")]);
  await testBridge(contracts, true);
}
