# N120: a replaced chain node is ready without old state (open)

**Found by** a model tester of the log's fixes. Replacing both holders in turn by `/ready` loses the window of `state_slots`, so reads in it fail.

**Cause.** A copy starts at the newest final slot, and readiness does not wait for the window.

No fix has been tried.
