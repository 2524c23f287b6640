# The view, and cold reads

## The problem

The builder reads state from eight threads, gateways read it at any unfinal slot while frames arrive, and a reorg must
drop three slots at once. Millions of keys are in memory, and a pause of 100 ms anywhere is a missed p99.

## One table of versions, or a map for each slot

The obvious design stacks a hash map for each unfinal slot over a cache. The first one that won kept all of a key's versions
in one entry, stamped by frame. A reorg marked a range of stamps as abandoned, and a clock hand removed them later. The
table was in 1,024 segments, of unequal size so that they don't all rehash at the same moment.

Both are in `crates/view/examples/speed.rs`: 2 million keys, Zipf 0.8, ten slots of 100 frames, answers checked. These
are thread CPU times from the quietest of several runs on a machine with a load average above 100, at `opt-level = 2`.
The same run on a busier minute was up to three times slower, so read only the large differences.

| | Read | Fill | Write | In all | Longest pause | 3-slot reorg |
|---|---|---|---|---|---|---|
| Versions in one table | 227 ns | 432 ns | 745 ns | 4.8 s | 4.9 ms | 3 µs |
| A map for each slot | 508 ns | 439 ns | 319 ns | 4.7 s | 127 ms (up to 1.7 s in other runs) | 11 ms |

I expected the table to win on total time. It doesn't: it moves the cost from reads to writes, and the stacked maps
here don't even evict. It is kept for three other reasons. It has no long pause. Reads outnumber writes in a real
transaction. And a reader can hold any frame boundary without a lock, so a 100 ms `eth_call` never delays a receipt.

After that run the hand was slowed to an eighth of its pace while nothing needs evicting, and busy keys began to prune
themselves when written. The machine was too noisy to show the gain. On a quiet one, a standby's profile at about
27,000 tx/s puts a write at roughly 0.5 µs, which is still half of that thread's time. It looks like memory latency: an
entry is 176 bytes, and a lookup follows three pointers.

## One journal of old versions

Applying the segments on eight threads came next, and showed no gain. In a profile of the builder those threads spent about 3 µs
a transaction in the hash table's `find`, one cache miss after another, and the first write of each key called the allocator. So
`57ce8fa` changed the layout:

- An entry is 128 bytes and never moves. The index is an array of words, so a lookup is two misses, and a batch of 64 updates takes
  each of the two together.
- A write appends the old version to one journal. A pointer to the last version before each run of 64 frames keeps a read of a hot
  key at an old point to about a hundred steps.
- A reorg reads the journal backwards. Nothing is "abandoned" any more, so reads and the clock hand lost that case.
- The index's words are atomic, so another thread can ask which keys are missing with no lock. That is what lets the builder
  [fetch keys ahead](executing-once.md).

The same benchmark, on a busy machine, second pass of one run:

| | Read | Fill | Write | In all | Longest pause | 3-slot reorg |
|---|---|---|---|---|---|---|
| One journal | 180 ns | 132 ns | 125 ns | 1.5 s | 1.2 ms | 125 ms |
| A map for each slot | 776 ns | 721 ns | 393 ns | 6.8 s | 333 ms | 10 ms |

The first pass, on memory that had never been touched, took 227 ns for a fill and 336 for a write.

**The price is the reorg:** about 0.1 µs for each abandoned write, where it was 3 µs in all. Executing those transactions again takes
about ten times as long, and a builder shares the undoing among four threads. A gateway's readers wait for it.

## Late reads

A shard answers as of a final slot S. The value is installed only if S is final in the view and every layer after S is
still held, and it goes *under* any versions that the key has. Layers are kept until every shard has a copy that can
serve them, plus one slot. `crates/view/tests/model.rs` checks every held point against a whole copy of the state, with
answers from any slot at any time and no cache budget.

## Misses are the common case

The design expected a third of senders to be new after 30 s. Recipients, allowances and far chains come on top: some
10-15 s into two runs of the Tidewater mix there were 0.7-0.8 misses and 2.1-2.6 fetched keys for each included transaction.
With the serial engine each miss is a whole wasted execution, so the parallel engine's cheap way of finding keys
matters as much as its threads.

- Nearly all keys are now predicted and fetched before a transaction first runs. The rest of this list is about those that are not.
- A busy sender's later transactions have their keys fetched while its first one waits. Otherwise each would take a
  round trip in turn.
- Keys first went out every 2 ms. That was a mistake: a request costs a few thread wake-ups at both ends, which on
  these virtual machines is far more than a key costs. They now go once a frame, and from a standby every 100 ms.
- A copy that takes four times its usual latency (10 ms at least) is hedged, and then asked last for 2 s.
