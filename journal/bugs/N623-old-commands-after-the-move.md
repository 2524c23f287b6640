# N623: 0.4.0's commands work just after the move to rules 5

**Found by** a model tester of the operator's tools. `reorg`, `pause` and `vouch` exited 0. No harm was seen.

**Cause.** The leader raises its own version only when its next `Attend` returns, up to 2 s later.

**Fix.** Each voter raises its version as it applies an entry, before it answers the proposer.

**Test.** `the_leader_shuts_out_earlier_releases_as_soon_as_the_move_to_new_rules_is_committed`. It failed without the fix.

**Cost.** One more lock of the ledger for each entry. Nodes that do not vote still learn of the move from the leader, up to 2 s later.

**From a snapshot.** A model reviewer saw that a voter whose snapshot had the move still waited for its next entry. It now raises its version as it loads or installs one. `so_does_a_voter_that_has_the_move_only_in_its_snapshot` covers the load, and failed without the fix.
