# N1351: a redo of large frames stopped all receipts

**Found by** a model tester of limits. A reorg redid 160 MB of logs, and nobody got a receipt for 12 to 47 s. It was new in 0.6.0.

**Cause.** The builder sent no share to a voter that owed 32 MiB, even if all did. The leader waited for those shares for as long as the whole proposal takes at 20 MB/s. That outlasted the builder's call, so it never heard which bodies to send.

**Fix.**

- The builder takes on no frame while most voters are that far behind.
- The leader waits for as long as bodies keep coming, and at most 1.15 s for the next.
- The builder goes on sending frames and hearing acknowledgements while it resends. Its 3 s start afresh at each body taken, each new leader and each outage. A model's review of the design had found both faults.

**Tests.** `a_burst_of_large_frames_waits_until_most_voters_can_be_sent_each_ones_shares`, `a_leader_asks_for_a_body_of_any_size_before_the_builders_call_ends` and `an_outage_does_not_use_up_the_time_that_a_builder_has_to_send_a_body`. The first one began by demanding that no body be sent twice, which failed in 9 of 40 seeds. Voters still skip relays to a peer that owes 32 MiB, since waiting would let one slow voter delay every frame.

**Cost.** A single frame that takes over 1.15 s to cross goes to the leader twice. The tester's case, on four busy cores, has 3.7 s with no receipt, where it had 15.3.
