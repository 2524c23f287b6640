# Relayed reads

## The problem

With [512 chain nodes](five-hundred-nodes.md), each 6 ms round of cold reads became up to 250 tiny requests. The builder's network
cost CPU for each packet, and drowned. A window of 64 requests in flight saved the builder, but a cold read then took 16 to 28 ms,
and the receipt p99 was about 200 ms. Every builder and gateway also polled all 512 nodes for their progress, once a second.

## The design

More than 32 chain nodes are split into fixed groups: the square root of their number, and 16 at most. Reads that wait for one group
join one request, which goes to the member on duty. It asks the owners, and returns what has come by a deadline.

**The relay decides nothing.** The reader picks each copy and the deadline, and checks each owner's answer as it does a direct one.
So a value still comes with its own final slot, and the rule for late reads is unchanged. A missing answer is `None`, which has no value to
mistake for zero. A relay request cannot contain another, by its type.

| What goes wrong | What it costs, on a simulated network with a 2 ms round trip |
|---|---|
| An owner dies, pauses or is slow | Its group waits 13 ms at most, in the few rounds before the owner is shunned. Its own keys come from the other copy within 16 ms. |
| A slow owner has no other copy | After about ten rounds it is asked directly, and its group no longer waits. |
| The relay dies, pauses, or is cut off from either side | The rounds in flight take up to 35 ms, even with one copy. Later ones use the next member. |
| Every node is slow | The deadline grows to twice the usual wait, up to 250 ms. |

Polls of progress go through each member in turn. That is 16 requests for 512, and it uses every pair of a group about every 17 s,
so that no read pays for a handshake or for a route that has gone idle.

## Measured

260 chain node processes on one quiet 32-core machine, at 20,000 tx/s and about 240 keys a round. Three runs each, in turn, with no
link-time optimisation. All six were checked, with no violation.

```sh
flotilla bench workloads/tidewater.toml --scale 0.25 --rate 20000 --seconds 20 --chain-nodes 260 --shards 4 --hot 7=8 --seed N
```

| | Direct (`de4ef41`) | Relayed (`433741a`) |
|---|---|---|
| Builder's packets with data, to chain nodes, a second | 13,700 to 13,900 | 2,560 to 2,590 |
| All its packets to and from them | 29,800 to 30,100 | 5,650 to 5,680 |
| Both builders' CPU, µs a transaction | 130, 115, 127 | 81, 83, 85 |
| Chain nodes' CPU, µs a transaction | 277, 265, 284 | 409, 416, 417 |
| Cold read p50, ms | 1.8, 1.7, 1.9 | 1.8, 1.9, 1.9 |
| Cold read p99, ms | 5.7, 3.7, 5.1 | 5.7, 6.6, 7.0 |
| Receipt p99, ms | 137, 38, 56 | 54, 68, 56 |

On loopback nothing drowns, so the waits did not improve, and the cluster uses more CPU in all. The work moves from the one machine that
cannot be multiplied to those that can. A relay on duty uses about a sixth of a core more, and between machines a read takes two round trips.

## Options

Only the first was built as an alternative. The rest were rejected on paper.

| Option | Verdict |
|---|---|
| A new relay for every round (`SHIFT` of zero) | 3.4 packets a request in one run, against 2.8 in two, at 4,000 tx/s on a busy machine: a connection that is seldom used sends its acknowledgements by themselves. |
| One fixed relay for each group | Its stand-in would have no connections when needed, and one machine would carry the load for good. |
| Any node relays for any other | 262,000 connections at 512 nodes, against 16,000. |
| The relay picks copies and hedges | Each of 32 relays would have to find a paused node for itself, and the whole group would wait for each hedge. |
| The relay keeps late answers for a second request | It saves a repeated read, but gives the relay state that must be bounded and expired. At most 12 answers a second were late, on a machine with a load average in the hundreds. |
| Ask a late owner directly at once | A stall of all nodes would bring back the 250 requests. So the other copy is asked first, through a relay, and at most two slow owners a request are asked apart. |

The window of 64 stays. A builder no longer fills it, but a gateway's clients ask for one key at a time, and only a full window
makes those reads join. The spacing of polls is gone.

## The tests

`crates/view/tests/relays.rs` runs the real client and relays on a simulated clock. We planted seven bugs in them, and three passed at
first: a relayed request outside the window, a deadline that never grew, and a direct request for which nobody was waiting.
Each has a test now. The older test of the window took its permits by hand, so it would have passed a request that gave up its place before it was sent.

## A test that failed one run in seven

`a_shard_with_no_good_copy_is_an_error…` passed three full runs of CI and failed the fourth. Repeated alone, it failed 30 times in 200. Each reader picks its first relay
at random, which can decide whether a read is hedged. A hedged read reported whichever copy failed last, so "did not answer" could hide a node's own reason. It now chooses between two
failures as an unhedged read does, and the unchanged test passed 400 times in 400.
