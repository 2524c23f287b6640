# K9: a gateway gave a receipt that a reorg had already revoked

**Found by.** A model's review of the design. A model tester then showed it by pausing a gateway for half a second across a reorg.

**How it showed.** The waiting send got a receipt of success after `reorg` had returned, for a transaction that the reorg dropped.

**Cause.** A gateway took a frame as current if a probe had found it level with the log in the last second. A receipt from a search of the history was not confirmed at all.

**Fix.** After it has read a frame, a gateway asks the log for its branch, and only then gives the receipts. If the branch is another, or the log does not
answer in 1 s, it catches up and gives what stands. So does a receipt from the history, or from a redo that the send waited for. Asking for the branch, and not the position,
spares receipts the wait for later frames. A shorter allowance would only have narrowed the window.

**What no system can do.** A reorg can be committed after the log's answer, while the receipt is in the gateway or on the wire. To rule that out, a reorg would have to wait
for every gateway and client, even one that is paused for good. The receipt stood at a moment after the gateway had it, and its status then counts the revocation.

**Test.** `a_gateway_that_was_paused_through_a_reorg_gives_no_revoked_receipt`, on a full and a sending gateway, failed before the fix. `send/confirm.rs` tests which answer counts for which receipt.

**Cost.** Each receipt waits for one round trip to the log's leader and its majority, or up to two when one is under way. One question serves all waiting frames.
A receipt whose frame was committed just before the leader failed waits for the election.
