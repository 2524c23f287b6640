# N1920: the package's sender simulated a call without its nonce key

- **Found by:** a model tester of the clients.
- **Showed as:** a right call that delegates its own account got too little gas, and reverted for good.
- **Cause:** with no key the simulation used up the account's nonce, and so skipped the authorization.
- **Fix:** a call that carries authorizations is simulated under its key.
- **Cost:** its gas limit counts the key twice. Unused gas is not paid for.
- **Test:** "a sender simulates a call that carries an authorization under its nonce key".
