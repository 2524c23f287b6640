# N513: `restore` kept a seal that was never committed

- **Found by:** a model tester of backup and restore.
- **Showed:** two `safe` blocks changed, and about 70 receipts vanished.
- **Cause:** two seals on one branch were ranked by the order of their pieces' names.
- **Fix:** a seal that is verified, or that a node other than a voter has, was committed. Failing that, the newest log decides. A tie is refused.
- **Test:** `evidence_chooses_between_two_seals_whatever_their_order`.
- **Cost and limits:** the pieces of a disputed slot are read twice.
- **Without the fix:** with `committed` taking the last seal of the highest branch, the test failed on the wrong seal. It calls only that function. `a_plan_keeps_the_seal_that_a_chain_node_gathered_and_not_a_voters_rival` makes a whole plan. It failed on a tie when `Fork::sealed` gathered no `announced` seals.
