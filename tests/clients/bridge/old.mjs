// Today's programs on the contracts that an earlier release deployed, which cannot change. An archive has that release's sources.
// @ts-check

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { parseEther } from "viem";
import { useOwnCluster } from "../tools/cluster.mjs";

const ETHER = parseEther("1");

/** @param {string} release @param {number} version as in bridge.json */
export function build(release, version) {
  const root = mkdtempSync(join(tmpdir(), "flotilla-contracts-"));
  process.on("exit", () => rmSync(root, { recursive: true }));
  const contracts = join(root, "contracts/bridge");
  execFileSync("tar", ["xzf", join(import.meta.dirname, `contracts-${release}.tar.gz`), "-C", root]);
  symlinkSync(join(import.meta.dirname, "../../../contracts/bridge/node_modules"), join(contracts, "node_modules"));
  execFileSync(process.execPath, [join(contracts, "build.mjs")]);
  const portal = join(contracts, "out/Portal.json");
  writeFileSync(portal, JSON.stringify({ ...JSON.parse(readFileSync(portal, "utf8")), version }));
  return contracts;
}

/** @param {string} release @param {number} version */
export async function testOldBridge(release, version) {
  process.env.FLOTILLA_BRIDGE_CONTRACTS = build(release, version);
  await useOwnCluster("--bridge", "--chains", "2", "--chain-nodes", "2", "--slot-ms", "500", "--gateways", "1");
  const { FAUCET, connect, eventually } = await import("../support.mjs");
  const { COIN, DEPOSIT, DIR, allDelivered, balance, bridge, config, deposit, flotilla, listToken, newKey, paidOnce, without } = await import("./network.mjs");
  const { another, answers, during } = await import("./spares.mjs");
  const { checkpoint, claim, refusesPayments, wait } = await import("./waits.mjs");

  test(`a bridge that ${release} deployed pays out what it holds`, async (t) => {
    const [user, { address: to }, token] = [await newKey(), await newKey(), await listToken(0)];
    const pool = (await connect(2, FAUCET).sendTransactionSync({ data: "0x60fe5f5360015ff3", value: 33n })).contractAddress ?? assert.fail();
    await deposit(COIN, ETHER, 2, user.address);
    await deposit(token, 500n, 2, user.address);
    await allDelivered();
    /** @param {unknown[]} more */
    const withdraw = (...more) => flotilla("bridge", "withdraw", "--chain", 2, "--token", token, "--amount", 100, "--to", to, ...user.flags, ...more);

    await t.test("while it runs", async () => {
      for (const hash of [await withdraw(), await withdraw("--force")]) await claim(hash, user.flags);
      assert.equal(await balance(0, token, to), 200n);
      await assert.rejects(flotilla("bridge", "rotate", "--trustee", to, ...user.flags), /needs a portal of version 3/);
      const before = await balance(0, COIN, user.address);
      await assert.rejects(flotilla("bridge", "deposit", "--chain", 1, "--amount", 77, ...user.flags), /faults that can lose a deposit/);
      assert.equal(await balance(0, COIN, user.address), before);
    });

    await t.test("to which an attester with no state agrees", async (t) => {
      const exports = `file://${DIR}/exports`;
      during(t, "publish", "--dir", DIR, "--to", exports);
      const [url, slot] = [await another(t, "stateless", "--exports", exports), Number(await connect(1, FAUCET).getBlockNumber({ cacheTime: 0 }))];
      const [own, followers] = await Promise.all([url, config.attesters[0]].map((url) => answers(`${url}/checkpoint/${slot}`, /statement/)));
      assert.equal(JSON.parse(own).statement, JSON.parse(followers).statement);
    });

    await t.test("after a freeze", async () => {
      const [hash, other] = [await withdraw(), await withdraw()];
      const [coin, [, , withdrawals]] = [await balance(2, COIN, user.address), await bridge.read("summary")];
      await eventually(async () => (await checkpoint())[3] === withdrawals);
      let message = "";
      await without(["relayer"], async () => {
        message = await flotilla(...DEPOSIT, "--chain", 1, "--amount", 77, ...user.flags);
        await wait(1);
        await eventually(refusesPayments);
        await wait(6);
      });
      assert.equal(await paidOnce(COIN, "refund", message, ...user.flags), 77n);
      assert.equal(await paidOnce(token, "claim", hash, ...user.flags), 100n);
      await flotilla("bridge", "claim", other, "--archive", `file://${DIR}/archive`, ...user.flags);
      assert.equal(await balance(0, token, to), 400n);
      assert.equal(await paidOnce(token, "escape", "--chain", 2, "--token", token, ...user.flags), 100n);
      assert.equal(await paidOnce(COIN, "escape", "--chain", 2, ...user.flags), coin);
    });

    await t.test("to a trustee that three attesters name", { skip: version < 2 && "it has none" }, async () => {
      for (const name of ["attester-0", "attester-2", "attester-4"]) {
        await assert.rejects(paidOnce(COIN, "recover", pool, "--chain", 2, ...user.flags), /NotAllowed/);
        await flotilla("bridge", "nominate", user.address, "--dir", DIR, "--key", join(DIR, `bridge/${name}.key`));
      }
      assert.equal(await paidOnce(COIN, "recover", pool, "--chain", 2, ...user.flags), 33n);
    });
  });
}
