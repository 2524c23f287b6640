# N290 to N292: the Foundry stand-in differed from a cluster

N290 is closed: see [Crossings fail safely](../safe-crossings.md).

**Found by** a model tester of applications, who ran the same calls on both.

**N290: invariant tests mix one chain's storage with another's id.** Foundry keeps storage between a handler's calls, but puts `block.chainid` back.
No fix was tried. The stand-in gets no control between those calls, or before a plain call to a twin. Setting the id at the next crossing would turn a revert into a wrong value.
A fix needs a dispatcher in front of every twin. `Known.t.sol` shows it, as "known issue N290".

**N291: an EIP-7702 account's code could call `run`.** The stand-in took `msg.sender == tx.origin` for the transaction's own call. It now refuses any signer that has code,
since Foundry does not tell the call's depth. `testASignersDelegatedCodeIsNone` fails without that.

**N292: a caller that caught a far halt kept the far chain's id.** No gas was left to move back, and a revert does not undo `vm.chainId`.
A crossing now runs in a frame of its own, and 5,000 gas is kept back to reset the id. `testACallerThatCatchesAFarHaltIsOnItsOwnChain` tries 499 gas limits, and fails without that.

The tester's Foundry tests for N291 and N292 now pass.

**Cost.** In `forge test`, a delegated account cannot call `run` or `declare` even directly, which a cluster allows. A crossing takes one more frame.
