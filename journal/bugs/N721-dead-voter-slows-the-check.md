# N721: a dead voter made the log take 9 s to resume after a power cut

- **Found by:** a model tester, in the whole-cluster simulation.
- **Cause:** each comparison waited a second for the silent voter, and the check makes several in a row.
- **Fix:** a comparison ends once the voters that have answered are [intact](../witnesses.md).
- **Test:** `a_voter_that_never_answers_delays_the_other_four_by_only_a_few_seconds` allows 5 s. Without the fix all 6 seeds took 6 to 7 s.
