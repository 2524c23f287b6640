# N652: `status` and the alerts missed an archive that could not be written

- **Found by:** a model tester of the operator's tools.
- **Showed:** 5 of 66 slots were archived, with no fault in `status`. With five log nodes and slots of 12 s, no alert fired in 25 minutes. Nor did one for a node that exited 22 times.
- **Cause:** the check for `status` only read. The alert needed one node to fail for ten minutes, but nodes take turns.
- **Fix:** a node keeps its archiver's or its guard's last failure until that slot is archived, and `status` asks for it. The trimmer does not, so it still frees what is archived. The alert sums over log nodes. `FlotillaNodeKeepsRestarting` counts changes of a new gauge, the process's start time.
- **Tests:** `an_archive_that_can_only_be_read_is_a_fault_until_it_is_written`, and two in `tests/alerts.yml`. All fail without the fixes.
- **Cost:** for log nodes, `FlotillaArchiveFailing` has no `instance` label.
