// A network whose old records are deleted, as the manual allows once every shard has a later snapshot.
// @ts-check

import assert from "node:assert/strict";
import { existsSync, readdirSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { parseEther } from "viem";
import { eventually, rpc } from "../support.mjs";
import { COIN, DIR, allDelivered, balance, deposit, flotilla, newKey } from "./network.mjs";
import { checkpoint } from "./waits.mjs";

test("withdrawals are claimed though their records are deleted", async () => {
  const [user, other, stranger, { address: to }] = [await newKey(), await newKey(), await newKey(), await newKey()];
  for (const { address } of [user, other]) await deposit(COIN, parseEther("1"), 1, address);
  await allDelivered();
  /** @param {number} amount @param {string[]} flags */
  const withdraw = (amount, flags) => flotilla("bridge", "withdraw", "--chain", 1, "--amount", amount, "--to", to, ...flags);
  await withdraw(100, other.flags);
  const [hash, before] = [await withdraw(7, user.flags), await balance(0, COIN, to)];
  const slot = Number((await rpc(1, "eth_getTransactionReceipt", hash)).blockNumber);

  const archive = join(DIR, "archive");
  const folder = join(archive, readdirSync(archive).find((name) => name.length === 64) ?? assert.fail());
  const snapshots = join(folder, "shards/snapshots/1-0-0");
  const later = () => existsSync(snapshots) && readdirSync(snapshots).find((name) => !name.includes("#") && Number(name.split("-")[1]) > slot);
  const [taken, first] = (await eventually(later)).split("-").map(Number);
  await eventually(async () => (await checkpoint())[0] > taken);
  const [posted] = await checkpoint();
  await eventually(async () => (await checkpoint())[0] > posted);
  for (let old = 1; old < first; old++) rmSync(join(folder, `${`${old}`.padStart(12, "0")}.record`));

  /** @param {unknown[]} args */
  const claim = (...args) => flotilla("bridge", "claim", ...args, "--archive", `file://${archive}`);
  await assert.rejects(claim(hash, ...stranger.flags), /has no unclaimed withdrawal/);
  await assert.rejects(claim(hash, "--take-back", ...user.flags), /unclaimed ones are \[1\]/);
  assert.equal(await claim(hash, ...user.flags), "withdrawal 1 is paid");
  await assert.rejects(claim(hash, ...user.flags), /has no unclaimed withdrawal/);
  assert.equal(await claim(0, ...stranger.flags), "withdrawal 0 is paid");
  assert.equal(await balance(0, COIN, to), before + 107n);
});
