# N712: a restarted voter could vote within the lease that it had given

- **Found by:** a model, reading openraft's source.
- **Cause:** openraft renews the leader's lease at a start only if the stored vote is committed, and `save_vote` does not store that. So a rival could be elected while the leader still answered reads on its lease.
- **Fix:** a voter gives no vote for one lease after it has shut out its last process.
- **Not chosen:** storing `committed`. It costs each election two syncs, and an old disk, or a vote that was raised at the start, forgets it anyway.
- **Test:** `a_voter_that_restarts_elects_nobody_within_the_lease_that_it_gave`.
- **Cost:** 225 ms in which a voter that has just started helps no election.
