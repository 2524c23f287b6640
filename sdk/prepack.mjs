// Brings in what the package ships from the rest of the repository, and clears what an earlier pack left.

import { cpSync, rmSync } from "node:fs";

const SHIPPED = ["contracts/Chains.sol", "contracts/IChains.sol", "contracts/accounts", "contracts/testing", "LICENSE-APACHE", "LICENSE-MIT"];

for (const folder of ["contracts", "types"]) rmSync(new URL(folder, import.meta.url), { recursive: true, force: true });
for (const path of SHIPPED) cpSync(new URL(`../${path}`, import.meta.url), new URL(path, import.meta.url), { recursive: true });
