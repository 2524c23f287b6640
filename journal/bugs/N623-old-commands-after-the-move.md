# N623: 0.4.0's commands work just after the move to rules 5 (open)

**Found by** a model tester of the operator's tools. `reorg`, `pause` and `vouch` exited 0. No harm was seen.

**Cause.** The leader raises its own version only when its next `Attend` returns, up to 2 s later. There is no fix or test yet.
