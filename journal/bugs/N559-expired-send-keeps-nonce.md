# N559: an expired send kept its nonce

**Found by** model testers of the clients and of their records, behind an early nonce and behind a redo.

**Cause.** The builder looked at an expiry only when the sender had a turn.

**Fix.** The pool keeps its expiries in order, and removes each transaction when it is due, whatever that waits for.

**Test.** `an_expired_transaction_frees_its_nonce_whatever_its_sender_waits_for`.

**Cost:** an entry in an ordered set for each waiting transaction that has an expiry, and a look at the first at each step. Sends with no expiry have no entry. Not timed.

**Without the fix.** With eviction only for senders that wait for a turn, that test failed. But it passed when the builder never asked the pool to evict. So `an_expired_send_is_refused_though_its_sender_waits_for_an_earlier_nonce` was added, which got no refusal in either case.
