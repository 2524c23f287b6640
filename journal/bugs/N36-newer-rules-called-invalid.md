# N36: `verify` called a record of newer rules invalid

**Found by** model testers of the engine and of restores. An export with an unknown version of the rules gave `invalid: cannot judge the record`.

**Cause.** The command put `invalid` on every error of the replay.

**Fix.** Unknown rules, and an unknown version of `roots.json`, give `not checked`. The exit status is still 1.

**Test.** The end of `an_export_verifies_offline_until_it_is_changed`. **Cost.** None.
