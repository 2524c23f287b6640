# K18: a valid slot could need more memory than a verifier has

**Found by** a model reviewer of the known limits. A model tester measured 2 GiB for 3.5 million keys, so a full slot would take 10 to 12 GiB, for 0.036 coin. The manual gives a verifier 8.

**Cause.** The builder counted a key as the 128 bytes that it takes in a frame, but a verifier needs up to 1,280. The verifier also fetched and unpacked the blocks of several slots before it asked for room,
and counted neither their entries nor the segments that it replayed for others.

**Fix.** One formula, `weight::footprint`, says what verifying takes. The builder keeps a slot's within 5 GiB, on all chains together because a dispute replays them all, and its stored bytes within 512 MiB.
As with every budget, a full slot only makes work wait for the next, so a redo drops nothing for it. A verifier has as much room of each kind. It takes room for a record before it fetches it, and for each part
as it unpacks it. A block that finds none gives up what it has and waits, packed. A helper with no room declines the segment.

| Option | Why not |
|---|---|
| A budget for each chain | A dispute holds all chains at once. |
| Work out a block's size from its header | Only gas bounds what compressed parts hold, and by that every ordinary slot is full. |
| Wait for room part by part | Two blocks that each hold half would wait for each other. |
| 4 GiB | `tidewater.toml` has about 4,100 of weight and 9.4 keys a transaction at 4,000 tx/s. That would have capped it near 86,000 tx/s. |

The memory test then found that a list of 4,097 entries took more than the formula, because it had just doubled. Unpacked lists are now cut to size.

**Tests.** `a_slot_that_is_full_of_keys_fits_a_verifier`, `so_does_one_that_stores_much_on_every_chain`, `parts_that_find_no_room_wait_packed_and_hold_none` and `blocks_stay_within_their_footprints`.
No cluster has run a full slot. One of 1.3 million keys took a verifier 702 bytes for each, so the 4 Mi that now fit would take under 3 GiB.

**Cost.** By those figures a slot holds about 275,000 of that workload's transactions, or 110,000 tx/s. A block that waits for room is unpacked twice. A larger slot that an earlier release built is still verified alone, whatever it takes.

[The formula has since changed](../slot-ceilings.md), which lifted that ceiling.

**Full slots.** `crates/verifier/tests/full_slots.rs` executes transactions until a slot reaches a budget, and verifies it by chain and whole, on eight threads. It measures the heap, with the record and witnesses. No fix was needed.

| Kind | Budget that ends it | MiB, of 5,120 |
|---|---|---|
| Reads of absent slots | Footprint | 2,920 |
| Reads of stored slots | Footprint | 3,127 |
| New slots | Gas | 3,144 |
| Code | Code | 1,358 |
| Logs | Weight | 428 |
| Crossings | Weight | 273 |

A running verifier took 2,962 MiB for the first kind. The largest state here has six million keys, so proofs are shorter than at full size.

**Too tight for few keys.** With 14,337 keys on 32 threads, verifying took 1,019 to 1,042 bytes a key, by how the threads met, against 1,026 reserved. A key now reserves 850 bytes instead of 800, so a slot holds about 5% fewer.
