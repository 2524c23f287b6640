# N24: a chain node served another network's disk

**Found by** a model tester of shards. Half of 400 reads at `finalized` had a trial network's values.

**Cause.** The store was published before it was compared, and a follower that was ahead of the log waited for ever, so the comparison never ran.

**Fix.** `LogClient::confirm_final` comes before the store is published. A node that fails it answers only the voters' question of what is final, for 5 s, and exits. Had it exited at once, a log on old disks might never have heard that it was behind.

**Tests.** `a_store_of_another_history_answers_nothing_and_stops_the_node`. A chain node that starts while the log is down serves no reads until it is back.
