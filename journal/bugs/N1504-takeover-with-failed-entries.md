# N1504: a takeover in a redo with failed entries did six transactions a second

- **Found by:** a model tester of the builder.
- **Showed as:** 5,000 of 20,000 revoked payments had to fail, and the builder was killed. Its successor redid 1,267 in 50 s, and sealed nothing.
- **Cause:** the child that tries suspects gives no failed entries, so each one voids all that it has cleared. It was still given full offers, and ran ahead on top of that. So each failed entry cost hundreds of runs.
- **Fix:** a trial's clearance ends at the first transaction that the child refuses. It does not run ahead from there, offers shrink as they do after a wait, and the builder goes on at once.
- **Not chosen:** having the child give failed entries. It would need the builder's rulings, which depend on its budget.
- **Cost:** none on a redo with no failed entry. Each one still takes a frame and a trial: the case's redo took under 10 s on busy cores, where it takes 4 to 7 s with no takeover.
- **Test:** `a_failed_entry_does_not_have_the_child_run_all_later_suspects_again`. The child was given 195,772 runs for 1,200 transactions.
