// To the attesters, a checkpoint of an unknown record is what a network that has gone back to copies leaves behind.
// @ts-check

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { toHex } from "viem";
import { eventually } from "../support.mjs";
import { forge, nextRecord } from "./forge.mjs";
import { ATTESTERS, DIR, config, portal, without } from "./network.mjs";
import { answers, get } from "./spares.mjs";
import { pass } from "./waits.mjs";

const DELAY = 3600;

test("no attester signs or confirms a history that lacks the last checkpoint's record", async () => {
  const last = () => portal.read("lastCheckpoint");
  await pass(DELAY);
  await eventually(last);
  await without(["relayer"], async () => {
    await pass(DELAY);
    const post = await forge({ recordHash: toHex(1, { size: 32 }) });
    await without(ATTESTERS, () => post().then(() => pass(DELAY)));
    for (const url of config.attesters) {
      const signing = async () => get(`${url}/checkpoint/${await get(`${url}/slot`)}`);
      const reply = await eventually(() => signing().then((text) => /signature|another history/.test(text) && text));
      assert.match(reply, /another history/);
    }

    const before = await last();
    await answers(`${config.attesters[4]}/metrics`, new RegExp(`^flotilla_bridge_differing_checkpoint ${before}$`, "m"));
    await (await forge(await nextRecord()))();
    await eventually(async () => (await last()) === before);
    assert.ok(ATTESTERS.some((name) => readFileSync(`${DIR}/logs/${name}.log`, "utf8").includes("the checkpoint before it is of another history")));
  });
});
