# N692: a restore that failed forgot what had been gathered

- **Found by:** a model tester of the operator's tools, as a lead.
- **Showed:** after a full archive stopped the deciding run, the next asked for `gather` again. If a machine was lost by then, `--without` gave up slots that it had already uploaded.
- **Cause:** a round of gathering ends at each new record, since that shows that the nodes have run. The restore's own records ended it too.
- **Fix:** the run first notes which slots it will add, and those end no round. Release 0.4.0 ignores the note.
- **Left:** a run that chose between histories leaves no note. Inventories omit what was archived, so they are incomplete once it has set records aside. Every machine must then be gathered again (`known_n692_…`).
- **Test:** `a_restore_that_fails_while_it_fills_the_archive_keeps_what_was_gathered`. It failed without the fix.
- **Cost:** one small object and one listing.
