# V15: a needed record could be deleted in silence

- **Found by:** a model review of the known limits.
- **Showed as:** a lifecycle rule could remove the records after a quiet shard's snapshot, or those that a gap in the exports needs.
- **Cause:** the scrub takes the oldest missing records for moved ones.
- **Fix:** every ten minutes each voter works out the oldest record that a restore and each hold need, from snapshots' names, and probes it. An alert fires after half an hour. `prune` probes the record of each reader, an escape included.
- **Cost:** a listing of each shard's snapshots. Voters do not ask Ethereum, so only `prune` and the attesters' own checks cover an escape.
- **Test:** `a_record_that_a_hold_needs_is_missed_and_an_older_one_is_not`.
