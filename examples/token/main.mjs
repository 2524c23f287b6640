// One token at one address on all 64 chains, whose supply never changes as it moves between them.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { leg, run, send, write } from "@flotilla/sdk";
import { toHex } from "viem";
import { compile, connect, deployTwin, devAccount, printJournal, read } from "../flotilla.mjs";

const SUPPLY = 1_000_000n;
const [alice, bob] = [devAccount(2), devAccount(3)];
const { OmniToken } = compile(new URL("OmniToken.sol", import.meta.url));

const chains = Array.from({ length: 64 }, (_, index) => connect(index + 1, alice));
const [one, two, three] = chains;
const salt = toHex(randomBytes(32));
const copies = await Promise.all(chains.map((chain) => deployTwin(chain, OmniToken, [one.chain.id, alice.address, SUPPLY], salt)));
console.log(`deployed at ${copies[0].address} on ${copies.length} chains`);

// Alice moves tokens to herself on chain 2, and in the same transaction pays some of those to Bob on chain 3.
const move = leg({ ...copies[0], functionName: "transferTo", args: [two.chain.id, alice.address, 500n] });
const pay = leg({ ...copies[1], functionName: "transferTo", args: [three.chain.id, bob.address, 200n] });
const receipt = await send(one, run(move, pay));
await printJournal(one, receipt);
assert.equal(await read(copies[1], "balanceOf", [alice.address]), 300n);
assert.equal(await read(copies[2], "balanceOf", [bob.address]), 200n);
console.log("Alice has 300 on chain 2, and Bob 200 on chain 3");

// Nobody but a copy can mint.
const mint = write(two, { ...copies[1], functionName: "arrive", args: [one.chain.id, alice.address, 1n] });
await assert.rejects(mint, { name: "RevertedError", errorName: "WrongSender" });

// An eth_call with no access list may read any chain, and sees them all at one instant.
assert.equal(await read(copies[0], "supplyOn", [copies.map(({ chainId }) => chainId)]), SUPPLY);
console.log(`the supply on all chains is still ${SUPPLY}`);
