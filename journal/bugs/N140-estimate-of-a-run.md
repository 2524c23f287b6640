# N140: an estimate called a valid `run` reverted

**Found by** a model tester of the gateway's fixes. It showed when the run left 1.5 fees, or spent what an earlier leg earned.

**Cause.** Gas is paid for first, so too high a limit fails as surely as too low a one. N96's fix guessed the limit from the legs' values and the fee cap.
But gas is paid for at its price, not its cap, and a leg can bring coins in.

**Fix.** The guess is gone. If a priced call fails with all the gas that its sender can afford, it runs for free. If that succeeds, it runs at its price
with the least gas that the free run needs. That covers an EIP-7702 account that spends its own coins too, and `eth_createAccessList`.
[N168](N168-estimate-and-gas-price.md) replaced the free run with a sponsored one.

**Test.** `a_run_that_needs_most_of_what_its_gas_could_cost_has_an_estimate`.

**Cost.** One more execution for a priced call that reverts, and up to about 25 for one that the free run saves.
