# N32: `eth_createAccessList` left out a chain

**Found by.** A model tester of the gateway.

**How it showed.** A contract paid a proxy with 2,300 gas and handled the failure. With the list that was given, the transaction reverted as
undeclared.

**Cause.** The chains came from the journal, which lacks a crossing that cannot pay to begin.

**Fix.** The finished list is tried as a real transaction's, and any chain that this names as undeclared is added.

**Test.** `crates/machine/tests/machine/simulation.rs`: `a_created_access_list_declares_a_crossing_…`.

**Cost.** One more execution for each request.
