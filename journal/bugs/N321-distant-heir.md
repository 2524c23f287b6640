# N321: a handover to a distant voter never succeeded

**Found by** a model tester of the log's leader. Gateways reached only a voter that was 130 ms from the others and back. The near voters led in turn, and nothing was served.

**Cause.** A handover ends the lease, so every voter stands after one timeout of 225 to 305 ms. The heir needs up to four round trips: for the last entries, the votes, their confirmation and its first entry.

**Fix.** A voter that knows of a handover does not stand for 1 s, or until it has applied an entry of a later term (`Succession` in `raft/backoff.rs`).

**Test.** `a_far_voter_that_alone_is_reached_gets_the_office_and_keeps_it`, in the log's simulation. It failed without the fix. It was not rerun on real processes.

**Cost.** A handover to an heir that cannot win leaves the log without a leader for 1 s, up from about 0.3 s.
