# N400: `restore` filled a long gap from a history that was given up

**N426 and N427 are closed** by [named histories](../histories.md).

**Found by** a model tester of the operator's tools. The 280 records after an earlier restore's fork were damaged or missing, and a machine that had missed that restore ran first.
It wrote 24 of its own records. The machine with the true ones could not replace them, and after `--force` gateways served them as final: about 210 of 8,226 answers changed.

**Cause.** A header lists 256 ancestors, and "too far on to tell" counted as "not given up". Given-up records were looked for only at the archive's end, and links were checked only from the snapshot on.

**Fix.** Two rules.

- A record is written only if the archive's next record is on the same branch or lists it as an ancestor. Gathering goes forward and then back, so a long gap is filled from its end, each record proved by its child.
  With `--force`, later records that no state belongs to, and which will be set aside, hold back no others.
- The headers are followed back from the newest, past the oldest slot that any disk has shown, before gathering and again after it. A superseded record is given up wherever it is.
  So are those before it, down to one that the later history lists. This is still needed because a machine can fill the archive's end, where there is no next record to ask.

**Rejected.** Going only back. Stores from before 0.3.0 make a header from its parent, so the forward pass keeps such headers in memory for the other.

**Tests.** `a_long_gap_is_filled_only_with_the_records_that_lead_to_its_end` failed without the fix. `records_that_nothing_links_to_the_end_of_a_gap_are_kept_if_that_end_is_given_up` guards the exception for `--force`.

**Cost.** The headers of the disks' slots are read twice, not once: 5,919 requests where there were 4,243, with 400 of about 430 records missing.
Records that a disk has whole stay out of the archive if more than 256 slots and a change of branch after them are lost for good.

**Left.** A model tester of the fix found two more ways, both older than it. Each needs the loss of the voters and of the archive, a disk that missed an earlier restore, and `--force`. No fix was tried, and they have no expected failure but N403's and N404's.

| Id | What happened | Cause |
|---|---|---|
| N426 | The given-up history had a reorg of its own, and its 56 records before that were served as final. | That branch's first slot, from the stale disk, vouches for them in `find_given_up`. |
| N427 | `--force` set aside the records after a long gap, and then kept 49 given-up ones that it had refused before. | `Pool::end_at` drops the doubt with those records. `salvage/restores/` would tell. |
