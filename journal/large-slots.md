# Verifying the largest slot

## The problem

Three transactions asked for the size of 11,531 contracts of 24 KiB in one slot. The witness was 284 MB, a message holds 256 MiB, and finality
stopped for good. `status` said that 14 of 14 nodes were ready.

## Options

| Option | Outcome |
|---|---|
| Raise the message limit | Not built. A slot's gas pays for 900 GB of code, and one time limit would still cover the whole transfer. |
| Only a budget in the builder | Needed, to bound memory, but a cluster that already holds such a slot would stay stuck. |
| Cut up large messages in the transport | Not built. The sender would hold the whole answer for each caller, and the call would keep one deadline. |
| Numbered pieces, each a request of its own | Kept, together with the budget. Readers refuse no size. |

A witness file had one checksum for each shard, so a piece could not be checked alone. postcard writes a map as it writes a list of pairs,
so the footer became a list that may name a shard several times. Old files are then witnesses of one piece, with no migration. Unfinal files are
rebuilt at every start, which is what frees a stuck cluster.

I stuck a cluster with 0.1.0 (53 sealed, 14 final) and started the new binary on its directory. It was past the slot in 10 to 12 s, on a machine
with a load average near 90. Verifiers peaked at 690 MB, and `verify` of the export took 1.3 s and 980 MB.

The same kind of fault was in three more places: a final block in one message, a copied slice that someone has crowded by choosing keys
for their paths, and reads of 4,096 keys that may all be code (100 MB within 3 s).

## Memory

Reading a witness planned every hash first, so its memory followed the number of siblings. It now runs the plan every 4,096 nodes.
`crates/verifier/tests/memory.rs` measures 740 to 1,000 bytes a key and 50,000 for a contract, and without that change it passes its limit of 1,280.
Three slots at the budgets would still be 60 GiB, so blocks now share 4 GiB by that estimate, and a larger one goes alone.

[K18](bugs/K18-verifier-memory.md) later bounded a slot by this estimate, and kept waiting blocks packed.

## Why verifiers fall behind on one machine

`bench stampede.toml --seconds 45` with 0.1.0, on 32 cores that other work also used (load average 40 to 105), had verifiers 10 slots behind.
I expected the hot chain's serial steps. But when the load ended, each verifier had run for 15 to 18 s and had waited 194 s in the run queue
(`/proc/*/task/*/schedstat`). Chain nodes were alike. Both step back for receipts, and nothing slows admission until 32 slots are unfinal.
So on a full machine verification gets what is left. Verifiers also replayed 764,499 transactions for 674,794, because a slow share is handed on as a dead one is.
Flow control that follows the verifiers would mend the first. The run should be repeated on a quiet machine.
