# Verifying from outside

## The problem

Only the operator's key could export a slot, and witnesses could be gone after 40 s. So nobody else could check the network.

## Old slots

| Option | Why not, or why |
|---|---|
| Archive the witnesses | The aims are 1,500 bytes of witness and 400 of record for a transaction, so the archive would grow nearly fivefold, and finality would wait for it. Not built. |
| Chain nodes rebuild them | A stranger's request would replay history on a node that finality depends on. Not built. |
| The client rebuilds them | Chosen. Records hold each frame's writes and are kept for good, so genesis and the records give any state with no execution. The root checks the result. |

It costs the client the whole history, and memory for a chain's state. That rules out chains of many gigabytes on a small machine. Published
snapshots of state would bound the time, and are the next step if auditors need it.

## Proofs

A chain node's trees are at its newest sealed slot, and belong to the thread that applies records. Asking that thread for proofs would let
anyone delay finality. So a proof rebuilds the tree of each tablet that has one of its keys, from the table's footer and the writes since, on the
threads that give way to all other work, one proof at a time. The other tablets need only their roots at that slot. The cost grows with the
writes since the last checkpoint, and has not been measured on a full-size state. A proof is an ordinary witness, so there is no second format.

## Logs as they execute

A broadcast of frames to subscribers would keep frames alive for the slowest of them, and each would have to remember what it had sent in order to
remove it. The ledger already holds both branches, so a subscription is a cursor of slot, branch and frame, and parts are decoded once for all.

`tests/clients/executed-logs.bench.mjs`, at 500 transactions a second for 10 s against `up`, on a machine that was busy compiling:

| Run | Receipt p50, p99 (ms) | Log p50, p99 (ms) |
|---|---|---|
| 1 | 12.3, 26.6 | 12.8, 30.4 |
| 2 | 15.6, 36.2 | 16.2, 36.9 |

## The usual addresses

Taking transactions with no chain id was the obvious way. But such bytes name no home chain, and would have one hash on 64 chains, while records,
indexes and statuses all take a hash to mean one transaction. So genesis has our own implementations, and `--keyless` runs the originals' deployments
for whoever wants them. The price is that an existing network cannot gain them.
