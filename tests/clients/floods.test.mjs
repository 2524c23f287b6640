// With what its allocator keeps, a flooded gateway takes at most the 2 GiB that the manual sets aside for clients.
// @ts-check

import { createConnection } from "node:net";
import { test } from "node:test";
import { toHex } from "viem";
import { useOwnCluster } from "./tools/cluster.mjs";

// Each flood has a gateway that has taken nothing yet.
await useOwnCluster("--chains", "2", "--gateways", "2", "--slot-ms", "500");
const { skip, urlAt, within } = await import("./tools/operator.mjs");

const overrides = Object.fromEntries(Array.from({ length: 100_000 }, (_, nth) => [toHex(1_000 + nth, { size: 20 }), {}]));
const call = JSON.stringify({ id: 1, method: "eth_call", params: [{}, "latest", overrides] });
// How much one wave leaves with the allocator depends on which threads take it.
const floods = [
  { name: "calls with many overrides", clients: 300, body: Buffer.from(call), missing: 0, waves: 1, mib: 2_048 },
  { name: "unfinished bodies", clients: 500, body: Buffer.alloc((5 << 20) - 1, " "), missing: 1, waves: 40, mib: 1_024 },
];

for (const [gateway, { name, clients, body, missing, waves, mib }] of floods.entries()) {
  test(`${name} take a gateway less than ${mib} MiB`, { skip }, async (t) => {
    const post = async () => {
      const socket = createConnection(Number(new URL(urlAt(gateway, 1)).port), "127.0.0.1").on("error", () => {});
      t.after(() => socket.destroy());
      socket.write(`POST /chain/1 HTTP/1.1\r\nhost: x\r\ncontent-length: ${body.length + missing}\r\n\r\n`);
      await new Promise((resolve) => {
        socket.once("close", resolve).once("readable", resolve);
        socket.write(body, () => missing && resolve(undefined));
      });
    };
    const flood = async (/** @type {() => boolean} */ isWithin) => {
      for (let wave = 0; wave < waves && isWithin(); wave++) await Promise.all(Array.from({ length: clients }, post));
    };
    await within(mib, flood, gateway);
  });
}
