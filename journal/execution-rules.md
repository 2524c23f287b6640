# Changing the execution rules of a running network

## The problem

EIP-2935's contract answered `0x`, although the docs promise Osaka. Any fix changes results, and 0.1.0 had no way to say which results
a slot should have: a fixed machine would have called old, final records invalid. More such changes were already waiting.

## Where the version lives

| Option | Why not, or why |
|---|---|
| A schedule of slots in the config, as Ethereum has | Every machine must be given the same file before the slot comes, and an export would need the schedule as a second thing to trust. |
| A new field in the header, with a new format version | postcard is positional and the format byte is hashed, so every type that holds a header (events, listings, the ledger's snapshot, archive objects, exports) would need an old twin. |
| The top 16 bits of the slot number, as encoded | Chosen. Block hashes already limit slot numbers to 48 bits. Version 1 is zero there, so old bytes and hashes are unchanged, and one `Deserialize` serves all. It costs 6 bytes a header. |

My first plan for new networks was to start them on version 1 and upgrade at the first seal, which leaves `Params` alone. Then every test that builds on
genesis would have tested old rules. Making the ledger's genesis simply use the newest is wrong too: a voter that lost its disk replays old entries
on that genesis, and would diverge. So `Params` names the first rules, with the same packing.

The builder makes the change, in a seal, because it runs ahead of the log and must know the next slot's environment before that commits. The ledger
takes any version, since voters of two releases must agree. The leader refuses one that it does not know before proposing it. At first a builder
asked for its newest rules at once. Now it [waits until every node knows them](operating.md).

A reorg across the change could return to the old rules or keep the new. Keeping them matches timestamps.

## EIP-2935's window

The contract serves 256 blocks and reverts beyond them, where Ethereum's serves 8,191. None of these was built; the costs are arithmetic.

| Way to the whole window | Cost |
|---|---|
| Write the parent's hash into each chain's storage every slot, as Ethereum does | 64 parts, witnesses and root changes in every idle slot, and a kind of write that belongs to no transaction in the builder, verifiers, views and the judge. |
| 8,191 seeds in each header | 262 kB a header instead of 8, to every follower, and 9 GB a day in the archive. |
| Fetch 32 older headers, which the seeds already authenticate | No format changes, but builders and verifiers could not start while the archive is down, and exports would need those headers. |

The first is the right one if somebody needs it, as a later version of the rules. Until then a revert is never a wrong hash.

The code comes from the rules and not from state, so an upgraded network needs no state change, and a genesis that brought Ethereum's bytecode along
(whose storage nobody would fill) is overruled.
