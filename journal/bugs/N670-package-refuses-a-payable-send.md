# N670: the package refused a send that could pay

- **Found by:** a model tester of N641's fix, which caused it.
- **Showed:** sending a whole balance to a contract threw `RefusedError`, and so did `declareChains` for an empty account.
- **Cause:** with a fee, `eth_createAccessList` must also pay for the slots that it lists, which the package never sends.
- **Fix:** only the estimate of a send with a known fee can refuse it. Any other simulation that cannot pay runs again with no fee.
- **That fix's own mistake:** it took a missing fee to mean that someone else may pay. So a wallet's send from an empty account reached the wallet and ended as unknown, and the test of that was changed to a local key. A model that checked the changed tests found it. A send now says that its signer pays, and only `declareChains` with no fee does not. A signer that lacks even the value is always refused.
- **Tests:** "a whole balance can go to a contract, and an empty account can declare a call". "A call is estimated at the price that it will pay, and refused if it cannot pay" has both a wallet and a key, and failed with the first fix alone.
- **On gateways of 0.4.0** it remained, as another model tester found: they say "intrinsic gas too low". The package now takes that for a lack of funds. "A gateway of 0.4.0 has other words…" failed without it.
- **Cost:** those second simulations read a gas price of zero, as all did before. A wallet that has someone else pay for an empty account must be given `gas`.
