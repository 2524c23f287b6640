# Each network has its own chain ids

**Problem** (N75). Chain `n` had id 7350000 + `n` on every network, and a signature names nothing else. In a model's test, a transaction from a test cluster moved 1,000 coins on another.

**Decision.** `Params` holds the base. `plan` draws one, unless it is given one or funds public keys. Test networks keep 7350000, so that scripts and the manual can name ids.

## Getting the base to the code

| Option | Result |
|---|---|
| An argument, `ChainIds`, to whatever makes or reads an id | Chosen. The compiler found every use: 141 files, +868 and −521 lines. |
| A global, set at start | Not built. Tests run several networks in one process, and a command that forgot to set it would be silently wrong. |
| Decode a transaction's chain as its id modulo 100, and check the base later | Not built. It has fewer edits, but each path that missed the check would replay another network's transactions. |

Block hashes still add 7350000 to the chain's number in their preimage. There it is only a tag, since the rest already depends on the parameters.
Parameters with the old base keep their bytes and hash, so nothing migrates. An existing network cannot change its ids, because proxies' addresses hash them.

## `Chains.id`

| Option | Result |
|---|---|
| Bases are multiples of 100, and the library rounds `block.chainid` down | Chosen. `plan` refuses other bases. |
| Any base, and a new function of the system contract | Not built. It costs a call for each id, and the machine, the engine, `check` and both stand-ins would each need it. |

The function is now `view`. Rounding alone would break the token example's test, which calls `Chains.id` in an initialiser, while Foundry's id is still 31337.
So that id stands for a test network, and no network may have it.

## The range

MetaMask takes ids up to about 2^52, which is the limit for a base that is given. Other tools keep an id in 32 bits, so drawn ones stay under 2^31.
viem lists 757 chains, and none from 1,810,000,000 to 1,950,000,000. That leaves 1.4 million bases, so two given networks share one with that chance.
Drawing from 2^52 would end that chance, but an operator would learn of an unusable id only after genesis.

## Tests

`cluster/chain_ids.rs` has two planned networks that refuse each other's payments, and every kind of load with a reorg, `check` and `verify` on the largest base.
`chain-ids.test.mjs` covers proxies, authorizations and the RPC's ids. The examples and the engine's workloads now run on another base too. The engine needs that: with wrong ids
it would only fall back to the machine, and no result would show it. The flag and these tests took +362 and −39 lines.
