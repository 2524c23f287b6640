# Can one verifier keep up with chain 7?

## The problem

At 200,000 tx/s a slot has 500,000 transactions, and about 115,000 are at home on chain 7. Its verdict is due within two slots (5 s) of the seal,
from a machine of 8 cores. The choice was between splitting one chain's verdict over machines and making one machine quick enough.

## Measured

The `replay` example, on 8 threads of a busy machine, in µs of CPU for each transaction at home. Every signature is recovered here; a node checks
those of repeat senders in batches, for about half.

| | Decode | Signers | Links | Witnesses | Replay | Bytes of parts |
|---|---|---|---|---|---|---|
| Chain 7 | 8 | 69 | 2 | 7 | 90 | 287 |
| The other 63 | 8 | 63 | 2 | 8 | 36 | 436 |

I had expected to find the verifier's own bookkeeping in its 124 µs. It is under 20. The rest is libsecp256k1 and the interpreter, so there was little to cut here.

Scaled to 115,000 transactions, chain 7 is 20 s of CPU, or 2.5 s on 8 cores. Its 33 MB of parts come from all log nodes at once, and its witnesses from
each of its shards, so no one link carries much. The trouble was the order: nothing but decoding began until the chain nodes had read the record, built the
witnesses and sent them.

## What changed

- **Signers and links are checked while the witnesses are made.** That leaves 1.4 s after they arrive, instead of 2.4. It costs decoding each
  transaction twice, about 1.5 µs (an estimate).
- **Shares follow each verifier's threads.** They were equal, so a verifier with one core took chain 7 in its turn, for 20 s. Equal verifiers still take it in
  turn, which lets it run a little over a slot.
- **A share moves on later when it is large.** After a fixed 3.75 s, an idle verifier would have started on the hot chain again in most slots.

Segments over machines would need the log to join partial verdicts, and every segment to fetch the earlier writes. I did not build them. By these figures they are
needed once one chain passes about 200,000 transactions a slot. **All of this is scaled from slots of 60,000-100,000; no slot of 500,000 has been verified.**
