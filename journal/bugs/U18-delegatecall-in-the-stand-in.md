# U18: the Foundry stand-in took `DELEGATECALL`

**Found by** a model reviewer of the known limits. A test could pass where a cluster reverts.

**Cause.** The stand-ins for the system contract and proxies never asked at which address they ran.

**Fix.** Both revert with the cluster's message.

**Test.** `Delegation.t.sol`, which failed without the fix.

**Cost.** None. Foundry has one EVM, so a call to the wrong chain and a caught `UndeclaredChain` still pass.
