# N786: `check` did not judge a failed entry that was redone twice

- **Found by:** a model review of what had been loosened.
- **Cause:** a failed entry outlasts further reorgs, so its cause may lie on an abandoned branch. The judge excused every one with two revisions from the tests of unchanged cost and of the budget.
- **Fix:** it is judged if the history shows that it ran in every earlier redo, or if nothing can have changed the state before it since its first: no later competitor, no read of randomness, and no unfaithful reorg. In the second case the budget may have been spent on any branch since.
- **Left:** one that a later competitor precedes, and that was not seen to run, is still reported as skipped. No final record has the state that it failed in.
- **Test:** `a_twice_redone_failed_entry_needs_a_cause_too_unless_a_later_competitor_hides_it`.
