// They run in order, and the last ends the network.
// @ts-check

import assert from "node:assert/strict";
import { cpSync, existsSync, renameSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { maxUint256, toHex } from "viem";
import { FAUCET, GATEWAY, eventually, rpc } from "../support.mjs";
import { pidsOf } from "../tools/operator.mjs";
import { ATTESTERS, COIN, DIR, Token, allDelivered, anvil, balance, bridge, contract, deposit, ethereum, faultyNode, flotilla, kill, listToken, newKey, portal } from "./network.mjs";
import { another, answers, get } from "./spares.mjs";
import { checkpoint, wait } from "./waits.mjs";

/** @param {{ token: import("viem").Hex, archive: string, exports: string }} network genesis has the token's wrapped form, with no storage */
export function testUnarchived({ token, archive, exports }) {
  test("a wrapped token that genesis lists with no storage stops no checkpoint", async () => {
    await anvil("anvil_setCode", token, await anvil("eth_getCode", await listToken(0), "latest"));
    const real = contract(ethereum, token, Token.abi);
    await real.write("mint", [FAUCET.address, 10n]);
    await real.write("approve", [portal.address, maxUint256]);
    await portal.write("list", [token, 10n, "USD", 6]);
    await deposit(token, 10n, 2, FAUCET.address);
    await eventually(async () => (await checkpoint())[2] === 1n);
    assert.equal(await balance(2, token, FAUCET.address), 10n);
  });

  test("an attester tells a restore of all that it may yet sign", async (t) => {
    const [copy, stuckAt] = [join(DIR, "../exports"), 3];
    const stuck = await faultyNode(t, (method) => (method === "flotilla_getSlot" ? rpc(1, method, toHex(stuckAt)) : undefined), (path) => new URL(path, GATEWAY).href);
    /** @param {string} root @param {number} slot */
    const place = (root, slot) => join(root, "exports/slots", `${slot}`.padStart(12, "0"));
    /** @param {number} slot */
    const publish = async (slot) => {
      await eventually(() => existsSync(place(exports, slot)));
      cpSync(place(exports, slot), place(copy, slot));
    };
    for (const slot of [1, 2, 3, 4, 5, 7]) await publish(slot);
    const url = await another(t, "behind", "--exports", `file://${copy}`, "--gateway", stuck);
    await answers(`${url}/slot`, /^3$/);
    assert.match(await get(`${url}/record`), /may yet sign them/);
    await publish(6);
    await answers(`${url}/record`, /^\[7,/);
    assert.equal(await get(`${url}/slot`), "3");
  });

  test("users leave with the exports, if the last checkpoint's slot was never archived", async () => {
    const [user, token] = [await newKey(), await listToken(0)];
    renameSync(archive, `${archive}-away`);
    await deposit(COIN, 10n ** 18n, 2, user.address);
    await deposit(token, 500n, 2, user.address);
    await allDelivered();
    const hash = await flotilla("bridge", "withdraw", "--chain", 2, "--token", token, "--amount", 200, ...user.flags);
    const [, , withdrawals] = await bridge.read("summary");
    await eventually(async () => (await checkpoint())[3] === withdrawals);

    const pids = pidsOf("");
    for (const pid of pids) process.kill(pid, "SIGKILL");
    await eventually(() => pids.every((pid) => !existsSync(`/proc/${pid}`)));
    await kill(["publisher", "relayer", ...ATTESTERS]);
    renameSync(`${archive}-away`, archive);
    await flotilla("bridge", "ping", ...user.flags);
    await wait(8);
    const [escape, claim] = [["escape", "--chain", 2, "--token", token], ["claim", hash]].map((args) => ["bridge", ...args, "--archive", `file://${archive}`, ...user.flags]);
    await assert.rejects(flotilla(...escape), /the archive has no/);
    for (const command of [escape, claim]) await flotilla(...command, "--exports", `file://${exports}`);
    assert.equal(await balance(0, token, user.address), 500n);
  });
}
