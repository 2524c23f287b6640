# N79: a redo dropped a transfer whose funds had only stepped out

**Found by** a model tester of recovery: up to 21 of 120 receipted transfers were dropped, though the payments before them were redone.

**Cause.** In strict order the engine goes on to a refused signer's transactions on other chains. To keep the signer's order the queue then made the refusal final, even with earlier transactions still owed.

**Fix.** The offer ends before such a transaction, by the rule of [N3](N3-authorization-overtakes.md). A lack of funds or a nonce is final only for the oldest that is owed, with no exception.

**Test.** `a_spender_waits_for_its_payment_whatever_it_sent_on_another_chain`. My first version passed on the old code, because the payer's keys were fetched while it waited in line.
`check` now has `wrong-drop` too (`a_drop_needs_a_lost_nonce_or_time_to_have_proved_too_costly`).

**Cost.** The redo of a rejected record has smaller frames once it is out of order.
