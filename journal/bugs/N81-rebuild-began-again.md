# N81: a restart began the index's rebuild again, and a damaged record blocked it

**Found by** a model reviewer of the known limits.

**Cause.** The new manifest was only in memory. A rebuild passed records that were absent, but not those that could not be read.

**Fix.** Each step stores its manifest. An unreadable record is passed by keeping its old rows, if those are proved. So is one whose child was moved off, which before version 4 of the rules cannot be read.

**What failed.** We first passed every damaged record, like one that was moved off. An existing test then got an answer from an earlier release's index that lacked the record's rows, which is a false `null`. Such an index therefore still waits, and the warning names the record and what to do. Moving it out of the archive is the operator's choice.

**Tests.** `a_rebuild_goes_on_after_a_restart_from_where_it_was` and `a_rebuild_passes_a_damaged_record_only_by_rows_that_are_proved`, which both failed without the fix.

**Cost.** One small write for each shard and step.
