# N97: the Foundry stand-in let a constructor call `run`

**Found by** a model tester of the clients. `forge test` passed, and the same bytecode failed to deploy.

**Cause.** `_isDirect` took any caller with no code for a signer.

**Fix.** It must also be the account that the test pranks.

**Test.** `tests/clients/forge/Signers.t.sol`, which failed without the fix. **Cost.** None.
