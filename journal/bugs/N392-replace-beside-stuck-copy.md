# N392: `shards replace` waited for finality beside a copy that was cut off from the log

**N428 is closed:** the command now asks the verifiers which witnesses they lack.

**Found by** a model tester of the core. One holder was dead, and the other answered but could not reach the log. N58's fix was incomplete.

**Cause.** Any holder that answered counted as a copy that is up, so the command waited for a read window that could not fill.

**Fix.** Once finality has stood for 10 seconds, a holder that says that it is not ready counts as down. The wait after a split goes by the same rule.

**Not chosen.** Readiness alone: sound nodes are not ready for a moment whenever their shards change. Standing finality alone: an outage of the verifiers would cost the old state that the old holders keep.

**Left.** A holder that makes no witnesses and still says that it is ready counts as up. One whose disk hangs with every final slot stored might; that was not run. Stopping that node ends the wait.

**Tests.** `a_dead_node_is_replaced_while_the_other_copy_is_cut_off_from_the_log`.

**N428 (open).** A model tester of the fix showed such a holder: one that was cut off from the verifiers only. No fix was tried, and it has no expected failure. `status` knows which shard gives no witness, so the command could ask the verifiers too.
