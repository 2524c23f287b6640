# N329: replacing every log machine while finality waited stopped the network for good

**Found by** a model tester of the operator's tools. A shard's only chain node was down while the three log machines were replaced, each ready before the next. It then never caught up, though the archive was whole.

**Cause.** The ledger lists the last few final slots until more become final, and a lookup said that those were on the log. But a new log node fetches no archived slot's bodies, and a reader goes to the archive only if the lookup says so.

**Fix.** A lookup calls every archived slot archived. Readers still try the log's copies first.

**Test.** `the_newest_final_records_are_read_after_every_node_was_replaced_in_a_stall`, which failed without the fix. **Cost.** None.
