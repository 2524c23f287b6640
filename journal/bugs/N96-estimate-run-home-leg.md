# N96: `eth_estimateGas` said that a valid `run` reverts

**Found by.** A model tester of the clients.

**How it showed.** A `run` whose home leg spent most of the balance "failed with no reason", so viem would not send it.

**Cause.** The first trial prepaid all the gas that the sender could afford, counting only the transaction's own value.

**Fix.** The home legs' values are kept back too, if the call then succeeds. If not, they may be paid out of what earlier legs earn, and nothing is
kept back.

**Test.** `crates/machine/tests/machine/simulation.rs`: `a_run_whose_home_leg_spends_most_of_the_balance_has_an_estimate`.

**Cost.** One more execution for such a `run`.
