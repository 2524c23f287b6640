# N161: a planned cluster's archive was rewritten to `./archive`

**Found by** a model tester of upgrades, with the directory and its archive on one shared mount. The voters then looked in their own directories. N2's fix brought this in.

**Cause.** Every save of the config shortened a URL that named `DIR/archive`.

**Fix.** Only a cluster whose nodes are all on this machine's loopback address has it shortened.

**Test.** `an_archive_that_other_machines_share_keeps_its_url_though_it_is_in_the_directory`, which failed without the fix. **Cost.** None.
