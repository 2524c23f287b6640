# K44, K46: late outcomes and refusals in overload (in part)

**Found by** the simulation and runs at 150,000 tx/s. A model reviewer named the waits that no deadline covered.

**Cause.** Transit and retries were not counted. Any send that was 1.7 s late got a new clock. Any 400 ms without a commit tripled the deadline. Only the execution thread could refuse a forwarded send.

**Fix.** See [one clock](../one-clock.md). The simulation has a fifth of the late outcomes. **Runs at 150,000 tx/s did not improve,** so both issues stay open.

**Tests.** In the builder's `intake.rs` and `redo/tests/deadlines.rs`, and `a_send_that_a_live_builder_has_no_room_to_read_is_refused_at_its_deadline`. `known_k44_…` still fails.

**Cost:** a send that a cut link or a paused builder held up is now refused, unless a takeover followed. It used to run late. Each send takes a few more atomic operations.

**Without the fix.** Five parts were taken out in turn, and each one's test failed.

| Taken out | Test | It got |
|---|---|---|
| Counting transit | `a_deadline_counts_the_way_…` | 30 ms for 430 |
| A new clock only after a fault | `a_send_that_comes_late_…` | An execution |
| Telling a loaded log from a stalled one | `a_log_that_is_slow_under_load_…` | No refusal |
| Sweeping the lobby | `sends_are_refused_in_time_…` | None of nine refusals |
| The gateway's refusals in lines that are not congested | `a_send_that_a_live_builder_…` | No refusal |
