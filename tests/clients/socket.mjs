// A bare WebSocket client, for tests that must see the messages themselves.
// @ts-check

import { once } from "node:events";
import WebSocket from "ws";

/** @param {string} url */
export async function openSocket(url) {
  const socket = new WebSocket(url);
  let nextId = 0;
  /** @type {Map<number, (reply: import("./support.mjs").Reply) => void>} */
  const waiting = new Map();
  /** @type {Map<string, any[]>} */
  const feeds = new Map();
  /** @param {string} id */
  const feed = (id) => feeds.get(id) ?? /** @type {any[]} */ (feeds.set(id, []).get(id));
  socket.on("message", (text) => {
    const { id, params, ...reply } = JSON.parse(text.toString());
    if (params) feed(params.subscription).push(params.result);
    else waiting.get(id)?.(reply);
    waiting.delete(id);
  });
  await once(socket, "open");

  /** @param {string} method @param {unknown[]} params @returns {Promise<import("./support.mjs").Reply>} */
  const ask = (method, ...params) =>
    new Promise((resolve) => {
      const id = nextId++;
      waiting.set(id, resolve);
      socket.send(JSON.stringify({ jsonrpc: "2.0", id, method, params }));
    });
  /** An array that fills with the subscription's events. @param {unknown[]} params */
  const subscribe = async (...params) => feed((await ask("eth_subscribe", ...params)).result);
  return { ask, subscribe, pause: () => socket.pause(), resume: () => socket.resume(), close: () => socket.close() };
}
