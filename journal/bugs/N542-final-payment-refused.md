# N542: a resend of a final payment was refused

**Found by** model testers of the clients and of their records. After a rise in the base fee, both sends answered a final payment's bytes with `max fee per gas less than block base fee`. A pause or a quota did the like.

**Cause.** The fee is checked before the nonce, and the gateway searched the history only after three kinds of refusal.

**Fix.** [Every refusal is judged in one place](../definite-refusals.md), which also has the attempt that failed.

**What that left.** Overload, and a gateway that reached no history, still refused an old payment that the gateway did not remember. [Those sends are now screened](../final-refusals.md#screening-what-is-turned-away).

**The last second.** The screen did not wait for the log, so it missed what another gateway had just given a receipt for. It now catches up, once for each batch and for at most 40 ms.

A sending gateway took its full one's word, though it follows the log itself. It now catches up as well, so both must be behind.

The rest cannot be fixed. Code 4 from every gateway that is behind would close it, but load is what puts one there, and [promise 8](../../docs/design/promises.md#the-promises) wants load refused. Three quarters of refusals are promised in 100 ms, and a gateway that is further behind than that has nobody to ask but the builder, whose load it is shedding. Nor would a longer wait tell a client anything. One that has the other copy's receipt needs no answer. One that lacks it must allow that the copy commits just after the refusal, which no gateway can know. The manual now says so, and no reply speaks of other copies. An HTTP 503 answers no request, and has a null id.

**Test.** `a_copy_that_was_committed_just_before_is_found_…`, `neither_a_higher_fee_nor_a_pause_refuses_a_payment_that_is_long_final`, `a_pause_leaves_a_payment_in_doubt_while_the_history_is_down` `a_gateway_with_no_builder_finds_a_payment_that_it_never_saw`, `an_old_payment_gets_its_receipt_though_its_resend_is_refused_for_load` and `a_gateway_that_reaches_no_history_does_not_refuse_an_old_payment`.

**Resends.** A send with `resend` now waits up to 1 s for its gateway to catch up, and otherwise gets code 4. That costs each such refusal one more round trip to the log, shared by its batch. A gateway that is over 1 s behind still refuses with `gateway_behind`, since every resend would be in doubt with no fault. Copies without `resend` are as before: they cannot be told from new sends, whose refusals are promised in 100 ms. The test is `a_resend_is_refused_only_once_the_gateway_has_caught_up`.

**Why it is a limit.** The harm needs a client that takes one gateway's refusal for the fate of a copy that it sent to another. Take two runs. In one that copy commits just before the refusing gateway's last look, and in the other just after it. A perfect look, even at a voter, changes only the first. The client has no receipt yet in either, so it gets the same refusal in the second, and pays twice if it signs anew. So no lookup makes that client safe, and one that sends the same bytes again is safe already. [The manual](../../docs/reference/errors.md#refusals-and-resends) has the limit.

It stays among the known issues all the same, with `known_n542_…`: asking a voter would narrow it, and has not been built.
