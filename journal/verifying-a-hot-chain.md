# Can one verifier keep up with chain 7?

## The problem

At 200,000 tx/s a slot has 500,000 transactions, and about 120,000 are at home on chain 7. Its verdict is due within two slots (5 s) of the seal,
from a machine of 8 cores. The choice was between splitting one chain's verdict over machines and making one machine quick enough.

## Measured

The `replay` example, on one slot of 500,000 from 200,000 users, in µs of CPU for each transaction at home. Every signature is recovered here; a node checks
those of repeat senders in batches, for about half.

| | Decode | Signers | Links | Witnesses | Replay | Bytes of parts |
|---|---|---|---|---|---|---|
| Chain 7 | 15 | 59 | 1 | 9 | 77 | 284 |
| The other 63 | 11 | 52 | 2 | 6 | 33 | 446 |

I had expected to find the verifier's own bookkeeping in its 124 µs. It is about 20. The rest is libsecp256k1 and the interpreter, so there was little to cut here.

Chain 7 is 19 s of CPU, which would be 2.4 s on 8 free cores, and a little more for the steps that are serial. Its 34 MB of parts come from all log nodes at once, and its witnesses from
each of its shards, so no one link carries much. The trouble was the order: nothing but decoding began until the chain nodes had read the record, built the
witnesses and sent them.

## What changed

- **Signers and links are checked while the witnesses are made.** That leaves 1.3 s after they arrive, instead of 2.2. It costs decoding each
  transaction twice, about 1.5 µs (an estimate).
- **Shares follow each verifier's threads.** They were equal, so a verifier with one core took chain 7 in its turn, for 20 s. Equal verifiers still take it in
  turn, which lets it run a little over a slot.
- **A share moves on later when it is large.** After a fixed 3.75 s, an idle verifier would have started on the hot chain again in most slots.

By these figures a block must be spread over machines once one chain passes about 200,000 transactions a slot. **These times are CPU divided by 8.** The run itself took 11 s, on a machine with a load average of 84, and no cluster has sealed such a slot.

## Segments

| Option | Outcome |
|---|---|
| Partial verdicts, joined by the log | Not built. It changes the ledger's stored form, and each verifier would fetch the whole block and its witnesses to learn the earlier writes. |
| The owner lends fixed fractions | Not built. It needs a good model of every helper's load. |
| The owner keeps one list of segments, and each helper takes the next when it has room | **Kept** (50b939a). The log sees the same verdict as before. |

A segment leaves the list only when it has passed, so they cover the block. They join up because each starts from the owner's own index of the witness and the published writes.
A helper can only accept: after a no, an error or two slots of silence, the segment goes back and that helper gets no more.

In two runs of `replay` on a crowded machine, cutting and encoding cost the owner 1.3 and 2.0 µs a transaction, and 450 bytes. With decoding, links and witnesses it keeps 15 to 22 µs
of 103 to 110, so helpers can make a block five to seven times quicker at best. A helper, which had the senders' keys already, took 66 and 83. A test spreads blocks over three
processes and kills one. **No run on separate machines has timed it.**

A slow share used to be handed on after a fixed time, which repeated 13% of the work in one run where every verifier was slow. A verifier now waits for twice what its own share took, up to four
of the old rounds. A unit test covers the rule, but I did not measure the repeated work again.

## Idle cores, and verdicts that are late

On separate machines at 100,000 tx/s, a verifier's task took 3.5 to 5.5 s with under half of its cores in use, and a chain node took 1.4 s to apply a slot with 1.6 of 4.
Nothing was full. The time was a line of steps, each waiting for the last: read the slot, apply it, send the witnesses, replay.

| Step | Change |
|---|---|
| Chain nodes began to read at the seal, through the log's pacer | One that had 2 MiB or more of the last slot reads the open one in up to ten rounds (61128fd). Parts are kept by their frame's hash, so a reorg only wastes them. |
| One thread decoded and indexed a block, and the largest might start last | Parts are decoded, and keys hashed and sorted, on all threads, the largest block first (5b56025). A sort replaced the hash table. |
| A verifier prepared 16 blocks while it waited for witnesses | 32 |
| A verdict waited while its block was freed | It is freed afterwards |
| Replay and signatures | [Blocks of register operations](code-in-blocks.md), and [the batch in lanes](signatures.md#the-batch-in-lanes) |

With all but the first, a seal had its verdicts after 1.8 to 2.2 s at 80,000 tx/s on separate machines, against 2.6 s at 70,000 before. **The rows were not timed apart, and
the first has not been timed.** I tried on a machine with a load average of 100, where the wait for a core hid everything else.

A shard's witness is still walked by one thread, at 2 to 5 µs a transaction with its index. Giving a hot chain more shards divides the walk. Splitting one witness needs a first pass to
find its subtrees, which I estimated would save 0.1 s at 100,000 tx/s, so it is not built. Verifiers do not read ahead, because their shares depend on the sealed header.
