# N627: a reorg across a change of rules can change results (open)

**Found by** a model tester of the core. Payments that succeeded under rules 3 reverted for good, when a reorg just after the move redid them under rules 5. The tester edited a genesis to begin under rules 3. The move from 4 to 5 changed no receipt.

**Cause.** `Ledger::fork` opens the branch under the newest rules.

**Not tried yet.** The rules also say which formats nodes may write, so they cannot simply go back. A redo would need each slot's rules, as it has its timestamp and settings.

**Test.** `known_n627_…`, an expected failure.
