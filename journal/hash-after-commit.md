# No hash before the commit

## The problem

`eth_sendRawTransaction` gave the hash after 1 s, or at once for an early nonce. Stock clients take a hash as a promise, and only one gateway's memory held it.
After a restart, viem reported two payments where one was made ([K13](bugs/K13-forgotten-sends.md)). The guards that had grown around the hash did harm of their own.
An overdrawn burst locked a wallet for five minutes, and further offers broke the limit of 1 s ([N270](bugs/N270-deferred-past-the-limit.md)). Another gateway's `pending` nonce
did not count a send that had its hash.

## The choice

The plain send waits as the sync send does, and answers with the hash. The kept refusals, the nonce lock, the further offers and the `refused` status are gone:
303 lines added and 1,166 deleted in `crates/`, with tests. Logging each send before its hash was not built, since anyone with no funds could fill the log.

Waiting is not enough. ethers caches a nonce for 250 ms, so it signs two equal payments as the same bytes, and takes each hash for a payment. 0.3.0 gave a second hash in the first two of these cases,
as tests showed. The third was found by reading.

| The second copy came | Now |
|---|---|
| To a gateway that had yet to read the frame | It catches up with the log before it looks |
| After its slot had left memory | An entry that was final when the copy came is `already known` |
| While its redo was owed | The redo's entry is `already known` |

A copy of a pending send gets `already known` at once. Default ethers with no fault showed no false success on 0.3.0 either, so that test only guards the behaviour.

A wrong guess: killing gateways and builders one at a time showed nothing on 0.3.0, since the other still held the send. The test now also kills both together, and fails there.

## What it costs

- A plain send asks the log for its position first. Sends that come together share that call.
- A client that sends one at a time makes one send for each commit. An early nonce waits 5 s, not 60.
- A stock wallet now sees the refusals for load that further offers sometimes hid.
- ethers batches its calls, and a batch is answered whole. So an early nonce holds up that provider's other calls for 5 s. One of our own tests met this.

## Copies on two gateways: X5

The same bytes, unanswered on two gateways at once, still got a hash from each, as they do from two geth nodes. [The builder now says which came first.](one-hash-for-copies.md)

## The judge

`load` used to send a transaction again if the gateway that gave its hash died, which would hide a lost send. It now never does, and asks any gateway for the receipt.
`check` reports a `null` that no reorg explains. Plain sends may now follow an unanswered one, which N270 had ruled out.
