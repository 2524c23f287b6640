# N1311: `chown -R` made running voters suspect

- **Found by:** a model tester of platforms, on 0.6.0.
- **Showed:** after the manual's `chown -R`, the next power cut made all voters suspect, and the log waited for a dead gateway.
- **Cause:** `chown` sets the stamp's change time, and a voter noted its stamp only once for each start.
- **Fix:** a voter that is sure checks its stamp twice a second, and notes a new one.
- **Cost:** one `stat` each time. A `chown` while the voters are stopped still looks like a copy.
- **Tests:** `a_change_of_mode_while_the_voters_run_…`.
