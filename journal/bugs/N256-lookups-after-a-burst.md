# N256: lookups failed just after many slots became final at once

**Found by** two restore tests on a busy machine, with "this node has not reached that slot yet".

**Cause.** By reading: a gateway keeps at most 16 final slots, and asks chain nodes about older ones. A chain node waited only if it was exactly one slot behind. After a stall it stores dozens, one by one.

**Fix.** A lookup of a transaction or a block waits for up to 64 slots and 2.5 s. Readers ask another copy meanwhile, as for any slow node. Reads of state are unchanged.

**Test.** `refuses_what_it_cannot_answer` in `crates/chain/tests/node/main.rs` requires the wait. It fails without the fix.

**Cost.** If every copy is behind and stands still, the error comes 2.5 s later.
