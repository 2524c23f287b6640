# N723: `check` finds a competing transaction's timestamp too old (open)

**Found by** the simulation with ambushes beside slowed machines, in seed 68: slowed verifiers, a power cut of two voters of three, and five reorgs within 100 ms.
It reported `wrong-timestamp`: slot 5 was 15 s old when one of those reorgs' competing transactions was sent.

**Likely cause, by reading.** A competitor takes the timestamp of the slot that it leads, as promised. `history/timestamps.rs` excuses that only in the first slot of a branch.
A deeper reorg inherited the redo, so the competitor's slot was the branch's second.

**Proposed fix.** Excuse a competitor in any slot of a redo. That loosens the judge, so it needs a test and a second reader.
