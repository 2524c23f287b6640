# N38: `--alloc` took a wrong storage root

**Found by** a model tester of genesis files, with a dump that had part of an account's storage.

**Cause.** `root` was only compared with that of empty storage. **Fix.** alloy computes the root of what is listed.

**Test.** `a_dump_that_is_not_whole_is_refused`. `state_dumps_give_their_accounts` had a made-up root, and now has the true one, worked out with viem.
