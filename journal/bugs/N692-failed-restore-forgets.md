# N692: a restore that failed forgot what had been gathered

- **Found by:** a model tester of the operator's tools, as a lead.
- **Showed:** after a full archive stopped the deciding run, the next asked for `gather` again. If a machine was lost by then, `--without` gave up slots that it had already uploaded.
- **Cause:** a round of gathering ends at each new record, since that shows that the nodes have run. The restore's own records ended it too.
- **Fix:** the run first notes its choice, and what it then does to the records ends no round. Inventories omit what was archived, so those from before a choice between histories serve only that history. Any other needs them gathered again.
- **Tests:** `a_restore_that_fails_while_it_fills_the_archive_keeps_what_was_gathered`, `a_restore_that_fails_after_choosing_a_history_keeps_what_was_gathered`.
- **Cost:** one small object and one listing.
