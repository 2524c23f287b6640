# N703: `plan` took a dump that lacked accounts

**Found by** a model's reading of the code.

**Cause.** `--alloc` checked each account's `root` and `codeHash`, but not the dump's own state root. Geth leaves out an account whose preimage it lacks, and only logs that.

**Fix.** The accounts must have the dump's `root`. An operator who edits a dump removes that field, so there is no flag to leave in a script.

**Test.** `a_dump_that_lacks_an_account_is_refused_unless_its_root_is_removed`.
