# N168: an estimate called a valid `run` reverted if its gas depended on the price

**Found by** a model tester of the gateway's fixes. One leg paid most of the sender's coins, and another stored `tx.gasprice`.

**Cause.** [N140](N140-estimate-of-a-run.md)'s fix measured the gas in a run at price zero. Storing zero costs less, so the real run ran out.

**Fix.** The measuring run has the real price and base fee. Its sender is given what the gas can cost.

**Test.** `a_run_that_spends_most_of_the_balance_has_an_estimate_if_its_gas_depends_on_the_price`.

**Cost.** None.
