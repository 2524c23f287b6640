# All 64 chains at 50 GB: what 512 chain nodes broke

512 one-core machines held 6.2 TB, two copies of every shard. Builders, gateways, five log nodes and the generator had 8 cores each.
Each run offered `workloads/three-failures.toml` at 40,000 tx/s. It was meant to be one run. It took four, and none met the conditions.

## The rehearsal passed

A twentieth of the state on 104 nodes had a p99 of 57 to 79 ms outside the reorg, and no violation. (Its builder faults did not fire,
through a mistake in our script.) We had shrunk the state and the node count together. The state was never the problem: genesis took under
three minutes, and verification kept up. A rehearsal with small state on all 512 nodes would have found the real one.

## Run 1: the builder drowned its own heartbeat

A round of cold reads goes out every 6 ms, with one request for each node that has a key. With 104 nodes that fitted. With 512 it is up to
250 requests a round, or 40,000 a second before hedging. The builder's processors were 60% idle, but its network was full of small
packets, and its frames waited behind them: commits took 150 ms, and up to 1.4 s. The standby took that for silence, took over, and
did the same. The epoch reached 17. 61% of sends were refused, and the check reported 15,900 violations of promises 8 and 10. None was a
wrong result.

| Option | Verdict |
|---|---|
| Longer rounds | Every cluster would pay in waits for what only a large one needs. |
| Some chain nodes relay reads for the others | 16 requests a round at any size, for one more hop. Not built: it needs its own failure handling, and the machines were costing 11 core-hours a minute. It was [built later](relayed-reads.md). |
| **A window of requests in flight, with reads that wait for one node joined** | Built (`view/src/pacing.rs`). It paces itself, and a small cluster never fills it. |

Short runs at 40,000 with no faults, one each. All served everything.

| | Cold read p50 | Commit p50 / p99 | Receipt p50 / p99, start included |
|---|---|---|---|
| 64 in flight | 16 ms | 26 / 163 ms | 81 / 359 ms |
| And six more log nodes, added while running | 22 ms | 43 / 107 ms | 95 / 266 ms |
| 28 in flight, eleven log nodes | 28 ms | 33 / 113 ms | 105 / 586 ms |

We added the log nodes because we took the 512 readers of each record for the cause of the slow commits. They were not: the log's machines
were mostly idle, and every round trip of the builder's had doubled. A smaller window made reads slower and commits little faster. So 64 stayed.

## Run 2: the same mistake in the gateways

The builder held. After the reorg, clients asked about 397,000 transactions, each question became a request to a chain node, and one
gateway hedged 1.7 million of them. Its clients waited for over a minute. The check reported 16,959 sends that got no answer,
and one chain whose takeover took 2,027 ms. Lookups now have a window of their own, and the next run had 40,000 hedges.

## Runs 3 and 4: one gateway's clients still fall behind

Run 3 was spoilt: we ran the checker on the generator's machine, and waits were seconds before any fault. Its check found no violation.

Run 4 was not checked, because we stopped the cluster a minute too soon. Nothing was refused, both takeovers took about 0.6 s, and before any fault the p99 was about 200 ms. From the reorg on, the clients of
gateway 0 fell steadily behind, to 46 s, and the generator never learned the new outcomes of 172,739 revoked transactions.
We did not find why at the time. What we knew:

- The builder, the log and gateway 1 were back to normal. Gateway 0 had no pending transactions and was answering almost no reads, so the
  backlog was in its sockets or in the generator.
- A gateway stops reading a socket while it writes to it, so one slow direction stalls both.
- Each gateway sent the one generator about 20,000 receipts a second, which may be near what a pair of machines carries. But after the 512 nodes were gone,
  one connection between the same two moved over 100 MB/s.
- It was gateway 0 in runs 2, 3 and 4. That one had also served the generator's two million nonce reads before each of them.
- The binary still had a bug, found later, by which an unpolled call could hold a connection to a chain node for 20 s.

## The same node count, with small state

The budget for full-size runs was spent, so we went back with what the rehearsal had lacked: 512 chain node processes, on sixteen 4-core machines,
with 2 GB of state. That reproduced the slow reads, and [relays](relayed-reads.md) removed them. One run of 25 s each, at 40,000 tx/s, not checked:

| | Cold read, mean | Builder's packets a second | Receipt p50 |
|---|---|---|---|
| `a473d4a`, with the window | 22 to 27 ms | 12,000 | 101 ms |
| `f829ee4`, with relays | 8 to 9 ms | 4,300 | 68 ms |

[Two measurements](receipts-after-a-reorg.md) very likely explain gateway 0. Receipts are 2.9 KB, so each of the two gateways was sending the one
generator 58 MB/s before the reorg, on a link that carries 35 to 100. A link with nothing to spare never works off a backlog. And once the
revoked transactions had left memory, their receipts came at 500 a second. We had dismissed the link after measuring it on an idle network.

With three gateways and two generators, `three-failures.toml` then passed its check: nothing refused, takeovers
in 0.6 and 0.5 s, and the reorg recovered in 4.0 s. Between faults the p99 was 92 to 153 ms, so still mostly over 100. At each seal 32 processes
apply a record on the same four cores, and for the first 30 s the host withheld a tenth of the log leader's cores, which doubled the time to order a frame. We
first blamed that on the leader's 512 followers, and had begun to change the log when the samples showed otherwise.

**None of this was run again with 50 GB a chain,** where reads go to disk and each node is a machine of its own.
