# N627: a reorg across a change of rules changed results

**Found by** a model tester of the core. Payments that succeeded under rules 3 reverted for good, when a reorg just after the move redid them under rules 5. The tester edited a genesis to begin under rules 3.

**Cause.** `Ledger::fork` opened the branch under the newest rules, because the open slot's rules were also the network's version. A builder could also make the move in the middle of a redo.

**Fix.** The two are now apart. From rules 5 a branch opens under the first abandoned slot's rules, and `RedoSource::Rules` marks each change. A redo's seals follow those marks alone.
The network's version is the newest of the open slot's rules and the marks, so it never goes back and needs no new field.

| Option | Why not |
|---|---|
| Move only when no receipt is unfinal | Sends would stop for five slots at every upgrade, or for as long as finality stalls. |
| Refuse a reorg across the change | A rejected record's reorg cannot be refused. |

**Tests.** `a_slot_is_redone_under_the_rules_that_it_had_…` was the expected failure. `a_redo_across_a_change_of_rules_…` runs a whole builder. It still passes if seals ignore the marks, since its old payment is in the first slot. In the tester's case, 0 of 5 receipts now change.

**Cost.** New transactions that land in a redone slot get its old rules too.

**Left.** A network that is held at rules 4 keeps the old behaviour, since 0.4.0's voters must reach the same state.

**Closed** by [the cutover](../cutover.md): no older node takes part, and nothing is built under older rules.
