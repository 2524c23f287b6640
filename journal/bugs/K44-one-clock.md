# K44, K46: late outcomes and refusals in overload (in part)

**Found by** the simulation and runs at 150,000 tx/s. A model reviewer named the waits that no deadline covered.

**Cause.** Transit and retries were not counted. Any send that was 1.7 s late got a new clock. Any 400 ms without a commit tripled the deadline. Only the execution thread could refuse a forwarded send.

**Fix.** See [one clock](../one-clock.md). The simulation has a fifth of the late outcomes. **Runs at 150,000 tx/s did not improve,** so both issues stay open.

**Tests.** In the builder's `intake.rs` and `redo/tests/deadlines.rs`, and `a_send_that_a_live_builder_has_no_room_to_read_is_refused_at_its_deadline`. They were not run without the fix. `known_k44_…` still fails.

**Cost:** a send that a cut link or a paused builder held up is now refused, unless a takeover followed. It used to run late. Each send takes a few more atomic operations.
