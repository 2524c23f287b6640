// A worker thread that reads in a closed loop on one WebSocket. A wrong answer ends the benchmark; an error
// is counted apart, since anvil gives some when a block is mined during a call.
// @ts-check

import assert from "node:assert/strict";
import { performance } from "node:perf_hooks";
import { parentPort } from "node:worker_threads";
import { openSocket } from "../socket.mjs";
import { READS } from "./world.mjs";

/**
 * @typedef {object} Job
 * @property {string} url
 * @property {string} method
 * @property {import("./world.mjs").World & import("./world.mjs").Blocks} world
 * @property {number} hottest Where the popular items start
 * @property {number} outstanding
 * @property {number} seconds
 */
/** @typedef {{ rate: number, errors: number, waits: number[], busy: number }} Tally `busy` is the share of the time that this thread worked. */

/** @param {Job} job @returns {Promise<Tally>} */
async function read({ url, method, world, hottest, outstanding, seconds }) {
  const socket = await openSocket(url);
  /** Zipf's law, with exponent 1. @param {number} count */
  const pick = (count) => (hottest + Math.floor((count + 1) ** Math.random())) % count;
  /** @type {number[]} */
  const waits = [];
  let errors = 0;
  const [start, before] = [performance.now(), performance.eventLoopUtilization()];
  const lane = async () => {
    for (let sent; (sent = performance.now()) - start < seconds * 1000; waits.push(performance.now() - sent)) {
      const { params, isRight } = READS[method](world, pick);
      const reply = await socket.ask(method, ...params);
      if (reply.error) errors++;
      else if (!reply.result || !isRight(reply.result)) assert.fail(`${url} ${method}: ${JSON.stringify({ params, reply })}`);
    }
  };
  await Promise.all(Array.from({ length: outstanding }, lane));
  socket.close();
  const rate = (1000 * (waits.length - errors)) / (performance.now() - start);
  return { rate, errors, waits, busy: performance.eventLoopUtilization(before).utilization };
}

const port = parentPort ?? assert.fail("not a worker thread");
port.on("message", async (job) => port.postMessage(await read(job)));
