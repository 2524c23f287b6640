# N141: a call over a long list times out at an older block (open)

**Found by** a model tester of the gateway's fixes. A walk of 7,000 entries takes 11 ms at a new block, and times out eight final slots later.

**Cause.** Each key takes a round of its own. It is what N92's fix left.

No fix has been tried.
