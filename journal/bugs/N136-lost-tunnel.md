# N136: a lost tunnel leaves subscriptions silent (open)

**Found by** a model tester of the gateway's fixes. A sending gateway's subscriptions stay open with no events, and reads on that socket hang.

**Cause.** `upstream/link.rs` has no ping or deadline.

No fix has been tried.
