# N94: a valid suspect was refused for the rest of the epoch

**Found by** a model tester of the core, with a walk down a list of 200 nodes that was in flight at a takeover.

**Cause.** A trial gave up after 64 rounds, even of keys that the builder held, and forgot what it had found before the advised time to retry. A redo is not affected: what its trial gives up on goes on untried.

**Fix.** Only rounds that wait for the shards count, and the docket keeps the keys of an unfinished trial for the next.

**Tests.** `a_walk_down_a_long_list_gets_through_the_trial_after_a_takeover`, and `a_trial_starts_with_the_keys_that_the_last_one_found`. **Cost.** About a million keys in memory at most.
