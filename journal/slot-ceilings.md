# How many transactions a slot can hold

## The problem

[K18](bugs/K18-verifier-memory.md)'s fix kept a slot within 5 GiB of a verifier's memory, by counting twice its weight and 1 KiB for each key in each frame. That capped `tidewater.toml` at 113,000 to 181,000 tx/s, and lower as frames got smaller.

## The design

- **A verifier keeps only a block's keys and writes.** It unpacks a few parts' entries as it replays them, and drops them. A whole replay does so frame by frame. Weight has left the formula.
- **The builder counts distinct keys,** in a table of fingerprints where a key that is pushed out only counts again. A key takes 800 bytes, and each listing of it 224.
- **A slot may weigh 4 GiB,** the most that keeps a record within one object of the archive.

A million of that workload's transactions, in frames of 1,000, had 5.25 million listings of 2.14 million keys:

| Budget | Each takes | Ceiling in tx/s, derived |
|---|---|---|
| A verifier's memory, before | 11,570 | 170,000 |
| A verifier's memory | 3,040 | About 600,000 |
| Weight | 3,100 | 550,000, from 270,000 |
| Gas, by default | 77,000 | 520,000 |
| Stored bytes | 408 | 470,000, or about 410,000 with 30 ms of frames in flight, which count by their weight |

No cluster has run such a slot. A test of the budget fits a million, and the memory test measured 767 to 965 bytes for a key that is listed once, and 217 for a repeated write.

| Option, not built | Why not |
|---|---|
| Seal early when a budget is spent | It lifts every ceiling, but finality and the depth of a reorg are counted in slots. Heavy traffic would shorten both. |
| Only count distinct keys | Entries would still take 6 KB each, so it stops near 240,000. |
| More stored bytes | No builder comes near that ceiling, and one log node holds a whole record as it archives it. |

## What it costs

- A part's table and keys are decoded twice. I hoped that warm caches would pay for that, and could not tell a difference either way on a busy machine.
- Signatures are no longer checked while the witnesses are on their way.
- A link is now a hash of each part's own, so that parts can be read in parallel. A slot under older rules keeps the old links, at the cost of a third decoding, since an earlier release may have verified half of it.
- Chain nodes leave out a part that does not decode, while a verifier has by then read only its keys. So no witness would fit, and the record would never be rejected. A verifier now decodes the whole block before it blames every copy.
- A slot can list a few keys four times as often as before, and chain nodes and gateways hold those listings too. Reaching that takes 8 million writes a second.
