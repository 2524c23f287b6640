# N670: the package refused a send that could pay

- **Found by:** a model tester of N641's fix, which caused it.
- **Showed:** sending a whole balance to a contract threw `RefusedError`, and so did `declareChains` for an empty account.
- **Cause:** with a fee, `eth_createAccessList` must also pay for the slots that it lists, which the package never sends.
- **Fix:** only the estimate of a send with a known fee can refuse it. Any other simulation that cannot pay runs again with no fee.
- **Test:** "a whole balance can go to a contract, and an empty account can declare a call".
- **Cost:** those second simulations read a gas price of zero, as all did before.
