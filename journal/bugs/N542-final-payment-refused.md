# N542: a resend of a final payment was refused (fixed in part)

**Found by** model testers of the clients and of their records. After a rise in the base fee, both sends answered a final payment's bytes with `max fee per gas less than block base fee`. A pause or a quota did the like.

**Cause.** The fee is checked before the nonce, and the gateway searched the history only after three kinds of refusal.

**Fix.** [Every refusal is judged in one place](../definite-refusals.md), which also has the attempt that failed.

**Left.** Overload, and a gateway that reaches no history, still refuse an old payment that the gateway does not remember. No small fix is left. To such a gateway an old payment and a new one look alike, so both get the same answer. Code 4 for both would end the prompt refusals of promise 8, and a search for both would add a lookup to each send that overload sheds. Bytes that it does remember are [looked up](N429-found-by-the-last-checks.md).

**Test.** `neither_a_higher_fee_nor_a_pause_refuses_a_payment_that_is_long_final`, `a_pause_leaves_a_payment_in_doubt_while_the_history_is_down` and `a_gateway_with_no_builder_finds_a_payment_that_it_never_saw`.
