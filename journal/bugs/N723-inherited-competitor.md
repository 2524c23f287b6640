# N723: `check` finds a competing transaction's timestamp too old

**Found by** the simulation with ambushes beside slowed machines, in seed 68: slowed verifiers, a power cut of two voters of three, and five reorgs within 100 ms.
It reported `wrong-timestamp`: slot 5 was 15 s old when one of those reorgs' competing transactions was sent.

**Cause.** A competitor takes the timestamp of the slot that it leads, as promised. `history/timestamps.rs` excuses that only in the first slot of a branch.
A deeper reorg inherited the redo, so the competitor's slot was the branch's second.

**Fix.** A competitor is also excused in a later slot, but only if it was sent before clients knew of a reorg that forked below that slot.

**Later.** That excused any probe with no receipt. A history now marks each competitor, and only those are excused.

**Test.** `only_a_competitor_that_came_before_a_reorg_keeps_an_old_slot_of_its_branch`. It failed without the fix. A later probe and an ordinary send in that slot are still reported.
