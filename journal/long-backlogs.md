# Long backlogs: a big reorg, and a takeover on top of it

At 40,000 tx/s a redo ends in 3 s and little piles up behind it. At 160,000 it takes 13 to 29 s, and most senders have a revoked transaction
that their new ones must wait for. `three-failures.toml` at that rate found three bugs that the smaller runs had never reached.

## Refusals waited for the redo

The first run failed with `slow-refusal`. The busiest sender reached its limit of 16,384 waiting, and the builder held every refusal until
the redo ended, in case the refused transaction was itself about to be redone.

| Way to know that it is not | Verdict |
|---|---|
| Leave it to the gateway, which knows what was revoked | It does not know the competing transactions, and its check races with the redo's frame. Not built. |
| **The survey of the redo notes each sender's highest nonce** | Kept (ecc4115). After a rejected record the signers may be false, so refusals still wait then. |
| The survey notes every hash | Exact in every case (eb9db5e). But the first new receipt came after 1.08 and 1.09 s, against 0.70 to 0.82. |

Reading the survey for this turned up a worse bug. To save hashing it took derived storage slots as zero. A 31-byte field of a transaction can share its word
with such a slot, and then the whole part was unreadable to the survey, so its senders could have replaced their revoked transactions. It now does the hashing.

## The trial took minutes

The second run had slower machines, so the backlog was still there when the builder was paused. The standby then gave a few thousand
receipts a second until the load ended. The audit met the same thing as a takeover of 43 s.

Every resent transaction is [tried in a child](failover.md#a-transaction-that-kills-the-builder). We first guessed that cold keys cost a round each. Printing each round's verdicts showed that keys took three
rounds, and nonce gaps thirty more: a sender's transactions come through all the gateways, so any group has only some of its nonces, and each gap cost a round. New transactions queued behind.

The child now splits a group into waves, each with one unbroken run of a sender's nonces. Three children work at once, and the queue before them holds a whole pool.
Renumbering the nonces would have been simpler, but the trial would then not run the bytes that killed the builder. We did not time the three changes apart.

`workloads/takeover-with-backlog.toml --builder-threads 2 --gateways 5`, with the Uniswap bytecode, on one 32-core machine whose speed varied by a fifth. One run each.

| Version | Final tx/s of 60,000 | Refused | Recovered from the kill |
|---|---|---|---|
| Before (a97627d) | 31,755 | 1,526,989 | Never |
| Waves (5420b94, kept), two runs | 59,352 and 57,823 | 37,155 and 128,720 | 28.5 and 33.5 s |
| And refusing what would wait over 5 s for the redo (eb9db5e), two runs | 37,254 and 44,395 | 1,357,804 and 754,574 | Never, and `slow-refusal` |

The last row was meant to keep the pool small and the waits bounded. Instead the standby took 21 s to end the redo, against 10, and we did not find out why.
A small version of this workload, for CI, did not fail on the old code, so a unit test of the waves stands in for it.

## What is still open

The third run had machines that served at most 143,000, so it was a reorg and a takeover in the middle of an overload. Service came back 20 s after the pause, where it had not before.
But 629 transactions waited 20 s in the old builder, were refused by the new one, and so ended as "unknown" for their clients. Nothing bounds that wait.

## Two findings of the audit

**Lookups of old transactions collapsed.** A gateway's fetch ran on after its caller had timed out, and a chain node queued every request for a block that it had to get from the log.
Fetches now end with their callers, requests for one block share one fetch, and one that cannot start in 2 s is refused. The cache grew too. With no blocks kept, 32 clients asking for random old receipts for 22 s
got 5 answers before and 165,806 after, of about 300,000 asked. That one run each did not reproduce the minutes of leftover work. The repeated audit showed that gone.

**A gateway that was catching up gave a receipt from an abandoned block.** Asking the log before every receipt would be exact, at a cost on the main path that we did not measure.
Instead the gateway's existing poll says when it was last up to date, and receipts are confirmed only if that is over a second ago.

## After the repeated audit

**Refused reads kept the gateways full.** In the audit's surge, `load` retried each refused lookup after 20 ms, and new sends still waited 300 ms when the run ended. We could have made `load` obey
`retryAfterMs`, but that would only have made the test kinder. Instead a refused read keeps its WebSocket's turn for that long (d48b981).

We ran that one scenario again ourselves, with the audit's client, judge and seed (report (`reports/audit-10.json` in commit 64b392d)). It is not an independent audit, and its machines served 90,000 in a surge, against 64,000. So part of the gain may be theirs.

| | c7cb6a8 | d48b981 |
|---|---|---|
| Reads at one gateway | 21 million | 0.5 million |
| Sends with no outcome | 234,764 | 6,874 |
| Median wait from 10 s after the surge | About 300 ms, to the end | 49 ms, then 35 |
| Takeover | 3.9 s | 4.9 s |

The takeover is not the standby's fault, which has the epoch in 0.5 s. A gateway forwards to a new builder only when it has followed the log that far, and in the surge it is seconds behind. Two cures are
untried: to give the follower priority over clients' sockets, or to forward new transactions on the lease alone and resend the old ones later.

`three-failures.toml` passes at 100,000. We chose that rate because slow machines serve it too. It has not passed at 160,000.
