# N287: a node panicked if its standard error could not be written

**Found by** a model tester of the operator's tools, with a full `/var/log`. After one leader's death, the twelve other nodes exited at their next log line.

**Cause.** `tracing_subscriber` reports a failed write with `eprintln!`, which panics if that fails too.

**Fix.** Such lines are dropped.

**Test.** `a_node_serves_though_its_log_cannot_be_written`, which failed without the fix. **Cost.** None.
