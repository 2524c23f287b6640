# K20: the archive grows for ever (open)

**Found by** reading the journal.

**Cause.** Records are kept by design. But so are old snapshots, and index runs that were merged into larger ones.

**Not built.** A chunk may be named by any copy's manifest or any snapshot, and chain nodes cannot delete objects, so that a faulty one destroys nothing. Removal needs a collector that hears from them all.

**Test.** `known_k20_the_archive_keeps_no_run_that_was_merged`.
