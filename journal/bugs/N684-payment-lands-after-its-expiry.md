# N684: A payment got its receipt 20 s after its expiry (fixed in part)

**Found by** a model tester of the clients. The builder's links to the log were cut, and no standby took over. Gateways had no receipt 20 s after the expiry, and the payment landed when the links healed. The manual gave no way to know that an expired send would never execute.

**Cause.** Only the pool checks an expiry. The builder ran the payment in time, and the log takes its frame at any age while the epoch stands.

We asked whether "a final block's timestamp has reached the expiry, and there is no receipt" was already definite. It was not. The pool read only its machine's clock, and timestamps come from the voters'. A builder whose clock was behind ran a send after such a block.

**Fix.** The pool also evicts what has expired by the open slot's timestamp. That makes the rule true, whatever any clock says, and the manual now states it:

- A new transaction runs only under a timestamp before its expiry.
- A late frame extends its own slot, so it commits before that slot's seal or never.
- Timestamps never decrease on a branch, and a redo opens no later one until it has redone the transactions of the earlier.

**What remains.** A receipt can still come long after the expiry by a client's clock. These options were weighed, and neither was built:

| Option | Why it makes no wait definite |
|---|---|
| A cut-off builder gives up its epoch | A frame that lies in a socket still arrives. |
| A frame carries its earliest expiry, and the leader refuses it well after that | An entry that a leader took in time can commit after an outage of any length, and a later leader cannot drop it, as it may have a receipt. A leader of 0.4.0 would ignore the field. Each refusal would also cost a takeover, which any sender's short expiry could add to a stall. |

Either would make late receipts rarer, but a client would still need the rule.

**Tests.** `a_timestamp_past_the_expiry_refuses_a_send_though_the_builders_clock_is_behind` was seen to fail without the fix. `no_receipt_follows_a_timestamp_past_the_expiry_after_an_outage_or_in_a_redo` covers the parts that already held. The late receipt is a limit that the manual states.

Cost: a definite answer waits for finality. While timestamps are ahead of the true time, sends expire that much early, as contracts' deadlines do.
