# Naming the open block

A receipt comes in about 10 ms and names a block that stays open for up to 2.5 s. The first release served that block by number and by hash at
once, because clients fetch a receipt's block right away. The cost showed with the commonest indexer loop, which asks for block n + 1 until it is not
`null`: it got each block just after it opened, and saw 0 of 20 transactions. Block receipts, counts, and calls at the block's hash changed in the same way.

## Options

Only the last was built, since the others fail on what clients do and not on a figure.

| Option | Verdict |
|---|---|
| Serve it so far | The fault above. |
| `null` until the seal | Right for followers. But a client that has a receipt takes a missing block for an error (viem issue 3873), and here that would be nearly every time. |
| Hold receipts until the seal | Gives up the 10 ms receipt. |
| **Wait for the seal** | The follower sees 20 of 20. A client that names a receipt's block waits up to one slot. Reads at `latest` do not wait. |

The tests with viem, ethers, web3.py, cast and forge needed no change. One of them now drops its own wait for the seal.

## How it waits

`eth_getLogs` already waited, inside its turn among the reads. Copying that would have been wrong: a block counts as 8 of a gateway's 16,384 turns and
a log query as 32, and every follower now spends most of its time waiting. So 2,048 followers, or 512 log pollers, would have had every other read refused.

Instead the code that finds a block or a state fails with `Unsealed`. The read gives up its turn, waits, and starts again. The check is made on what
was found and not before the search, so a reorg that reopens a number in between is caught too. No method has to remember to wait.

## The `pending` block's hash

It is known, but showing it lets a client store a growing block under it. Geth gives `null`. alloy's header type cannot hold that, so we expected
`cast block pending` to fail. It works, and a test keeps it so.

## What else the review of every method found

Each method was read beside geth's source at 02b73d4ea7.

| Silent before | Now |
|---|---|
| A log range was cut at the head, and `pending` meant `latest` | Refused |
| A filter ignored `blockHash`, and a `toBlock` of `finalized` or `safe`, so it gave logs that a reorg could remove | Applied; refused |
| Pending-transaction feeds ignored the request for whole transactions | Applied |
| Surplus arguments, such as `eth_blockNumber("finalized")` | Refused |
| `eth_createAccessList` stopped after four rounds, and could leave out a chain that only the fourth reached | Hints stop there, and the declaration grows until it is complete |
| Traces had no SELFDESTRUCT frame, and dropped inputs and outputs past 32 MiB without a sign | The frame is there; refused |
| `withLog`, `timeout`, `txIndex`, `debug_traceCall`'s block overrides, code overrides of precompiles, a tip with no fee cap | Applied, apart from `txIndex`, which is refused |

One difference is left, and documented: a `null` at the end of `topics` does not require the topic, because alloy's filter type does not keep the list's length.
