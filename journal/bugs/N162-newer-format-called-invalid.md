# N162: `verify` called an export in a newer format invalid

**Found by** a model tester of exports, who raised the files' versions.

**Cause.** `roots.json` was parsed whole before its version was read, and only an unreadable file counted as not checked.

**Fix.** The version is read first, and one function decides between `invalid` and `not checked`.

**Test.** The end of `an_export_verifies_offline_until_it_is_changed`, which failed without the fix. **Cost.** None.
