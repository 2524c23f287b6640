# N1624: the default expiry made a `run` revert that the balance covered

- **Found by:** a model tester of the clients, who emptied an account on two chains with one `run`.
- **Cause:** the package left the expiry out only if the balance, less the transaction's own value, could not pay its gas. A leg's value was not counted.
- **Fix:** with `maxFeePerGas` set, a call to the system contract or to the signer is tried as it will be signed. The default expiry is left out if the call reverts with it and passes without.
- **Cost:** one `eth_call` for such a send, or two if it reverts.
- **Test:** "a run gets no default expiry if only the gas of that makes it revert", in `sdk/test/scripted.test.mjs`.
