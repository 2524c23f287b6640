# N97: the Foundry stand-in lets a constructor call `run` (open)

**Found by** a model tester of the clients. `forge test` passes, and the same bytecode fails to deploy.

**Cause.** `_isDirect` takes a caller with no code for a signer.

No fix has been tried.
