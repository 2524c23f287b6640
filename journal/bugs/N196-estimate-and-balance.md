# N196: an estimate called a valid `run` reverted if its code looked at the sender's balance

**Found by** a model tester of the fixes. One leg paid most of the sender's coins, and another did more when the balance was low.

**Cause.** [N168](N168-estimate-and-gas-price.md)'s measuring run gave the sender the fee for the highest gas limit, at its cap. So code saw far too high a balance.

**Fix.** A measuring run has plenty of gas, but code sees the balance of a real run with the gas that the last one needed. The first pays nothing. That repeats up to four times,
until the gas stands still or a real run succeeds. Code can still tell that a measuring run has more gas, so no search finds every limit that works. An estimate that is given has always succeeded in a real run.

**Test.** `a_run_that_spends_most_of_the_balance_has_an_estimate_if_it_looks_at_what_is_left`. The tester's script failed before the fix, and passes.

**Cost.** One more execution for a priced call that reverts, and at most about 110 in all.
