// Inputs to `plan` and `import`, which need no cluster.
// @ts-check

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdtempSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { keccak256, pad, toHex, zeroAddress } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";

const binary = process.env.FLOTILLA_BINARY ?? "";
const scratch = mkdtempSync(join(tmpdir(), "flotilla-commands-"));
after(() => rmSync(scratch, { recursive: true }));

const newDir = () => mkdtempSync(join(scratch, "it-"));
/** @param {string} text */
function fileOf(text) {
  const path = join(newDir(), "input");
  writeFileSync(path, text);
  return path;
}

/** @param {string[]} args */
function run(...args) {
  const { status, stdout, stderr } = spawnSync(binary, args, { encoding: "utf8" });
  assert.notEqual(status, null, `${args[0]} did not end by itself`);
  return { isTaken: status === 0, said: stdout + stderr };
}

/** For a step of the set-up. @param {ReturnType<typeof run>} outcome */
const taken = ({ isTaken, said }) => assert.ok(isTaken, said);

/** With a machine for each of `zones`, at 127.0.0.101 and on. @param {string[]} zones @param {string[]} flags */
function plan(zones, ...flags) {
  const roles = JSON.stringify(["log", "builder", "chain", "verifier", "gateway"]);
  const machines = zones.map((zone, nth) => `[[machine]]\nhost = "127.0.0.${101 + nth}"\nzone = "${zone}"\ncores = 4\nmemory_gib = 8\nroles = ${roles}\n`);
  const dir = join(newDir(), "net");
  return { dir, ...run("plan", fileOf(machines.join("")), "--dir", dir, "--chains", "16", "--dev-accounts", ...flags) };
}

/** @param {string} dump @param {string[]} flags */
const importAt = (dump, height = 900, ...flags) =>
  run("import", fileOf(dump), "--chain", "1", "--block", `${height}`, "--to", `file://${newDir()}`, "--scratch", scratch, ...flags);

/** One line of `geth dump`. @param {import("viem").Hex} address */
const lineOf = (address, fields = {}) => JSON.stringify({ balance: "9", nonce: 1, address, key: keccak256(address), ...fields }) + "\n";

const [ZONES, HOLDER] = [["north", "south", "west"], pad("0xa11ce", { size: 20 })];

if (binary) {
  test("zones that differ only in case or spaces do not pass for three", async () => {
    /** @param {string[]} spellings */
    const isCalledSafe = (...spellings) => {
      const { dir, isTaken, said } = plan([...spellings, "south", "west"]);
      if (!isTaken || !/survives the loss of any one zone/.test(said)) return false;
      const voters = readFileSync(join(dir, "config.toml"), "utf8").split("[[nodes]]").filter((node) => /^voter = true/m.test(node));
      return 2 * voters.filter((node) => /north/i.test(node)).length > voters.length;
    };
    assert.ok(!isCalledSafe("north", "north", "north"));
    assert.ok(!isCalledSafe("north", "North", "north "), "most voters are in one zone, and it is called safe");
    assert.match(plan(["north", "North", "south"]).said, /"north" for one machine and "North" for another/);
    assert.match(plan(["north", " ", "south"]).said, /`zone` is blank/);
  });

  test("targets.json follows a changed host while only the operator's key is at hand", async () => {
    const { dir, ...planned } = plan(ZONES);
    taken(planned);
    const [config, keys] = ["config.toml", "keys"].map((name) => join(dir, name));
    /** @param {string} from @param {string} to */
    const move = (from, to) => {
      writeFileSync(config, readFileSync(config, "utf8").replaceAll(from, to));
      run("plan", "--add", "--dir", dir);
      return readFileSync(join(dir, "targets.json"), "utf8").includes(to);
    };
    assert.ok(move("127.0.0.101", "127.0.0.201"));
    for (const name of readdirSync(keys)) if (name !== "operator.pem") rmSync(join(keys, name));
    assert.ok(move("127.0.0.102", "127.0.0.202"), "it has the old host");
  });

  test("--keyless takes a byte order mark", async () => {
    const raw = await privateKeyToAccount(generatePrivateKey()).signTransaction({ type: "legacy", gas: 100_000n, gasPrice: 10n ** 11n, data: "0x60015ff3" });
    taken(plan(ZONES, "--keyless", fileOf(raw)));
    const { isTaken, said } = plan(ZONES, "--keyless", fileOf(`\uFEFF${raw}`));
    assert.ok(isTaken, said);
  });

  test("a state is not imported below the height that its dump names", async () => {
    const dump = JSON.stringify({ block: { number: toHex(900) }, best_block_number: 900, accounts: { [HOLDER]: { balance: "0x9" } } });
    taken(importAt(dump, 900));
    const { isTaken, said } = importAt(dump, 90);
    assert.ok(!isTaken && /below block 900\b/.test(said), said);
  });

  test("an account with two balances is refused", async () => {
    taken(importAt(`{"${HOLDER}": {"balance": "1"}}`));
    assert.ok(!importAt(`{"${HOLDER}": {"balance": "1", "balance": "2"}}`).isTaken, "it was taken");
  });

  test("so is a large contract's slot that is listed as set and as cleared", async () => {
    /** @param {number} length */
    const dump = (length) => `{"${HOLDER}": {"code": "0x00", "storage": {${Array.from({ length }, (_, slot) => `"${toHex(slot)}": "0x1", `).join("")}"0x7": "0x0"}}}`;
    taken(importAt(dump(7)));
    assert.ok(!importAt(dump(8)).isTaken);
    assert.ok(!importAt(dump(150_000)).isTaken, "it was taken");
  });

  test("one refusal names every account that has storage, but no code and no nonce", async () => {
    const odd = [1, 2, 3, 4].map((number) => toHex(0x777000 + number, { size: 20 }));
    const dump = lineOf(HOLDER) + odd.map((address) => lineOf(address, { nonce: 0, storage: { [pad("0x1")]: pad("0x2") } })).join("");
    taken(importAt(dump, 900, "--edited", "--without", odd.join()));
    const { isTaken, said } = importAt(dump, 900, "--edited");
    const named = odd.filter((address) => said.includes(address)).length;
    assert.ok(!isTaken && named === odd.length, `it names ${named} of ${odd.length}`);
  });

  test("the zero address is known by its key, as an older geth dumps it", async () => {
    taken(importAt(lineOf(HOLDER) + lineOf(zeroAddress), 900, "--edited"));
    const { isTaken, said } = importAt(lineOf(HOLDER) + lineOf(zeroAddress, { address: undefined }), 900, "--edited");
    assert.ok(isTaken, said);
  });
}
