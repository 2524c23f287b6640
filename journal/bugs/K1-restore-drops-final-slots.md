# K1 and K4: `restore` gave up final slots that disks still held

**Found by** reading the journal, and then shown by a model tester of backup and restore.

**How it showed.** With the archive a few slots behind, a final payment was `unknown` after a restore, though both chain nodes had its
slot (K1). With no archive the voters named `restore`, which refused (K4).

**Cause.** `restore` read only the archive. Chain nodes kept blocks, but no headers to check or publish them under.

**Fix.** Chain nodes keep each record's header and roots in `store/records/`. `restore` puts records together from those, from
chain nodes' blocks, and from log nodes' listings and frames. A whole final record goes to the archive. Anything else goes beside it,
under `salvage/`, where a run on another machine finds it. The log is then written from the archive alone, so machines agree once all
have given what they have. Sealed slots that are whole come back too, and are verified again. With no archive, `DIR/restore` stands in,
and each voter gets every record as frames. Where records are nowhere but the chain nodes have the state after them, `--force` keeps that state.

| Option | Outcome |
|---|---|
| Runs that call each other | Needs every machine at once, and keys on each. Not built. |
| The header inside the block file | Changes a released format, and the roots come later than the blocks. |
| A read-only archive in each voter, when the cluster has none | Refilling a voter, and adding an archive later, would each need new code. As frames, both just work. |
| Making lost frames again under their old hashes | Needs their epochs and redo cursors. No record's hash depends on a frame's, so they get new ones. |

Two machines can now restore to one slot with different ledgers, so a restored log's Raft term comes from a hash of its ledger. Voters
that differ refuse to join.

**The open slot** was void at first. Now each voter leaves its ledger too, and the restored log begins with the redo that a reorg back to its newest slot would have made in the latest of those. That covers the open slot,
the whole frames of a slot that is not whole, and what an earlier redo still owed. Sealing the open slot as it stood was simpler, but the surviving voter may lack its last frames, and the block would then have
a lost block's hash with fewer transactions. The test is `the_open_slots_transactions_that_a_disk_still_has_are_redone`.

**Still lost:** transactions in frames that no disk has, or that no voter's ledger lists. A frame alone does not show that it was ever committed. With no
archive, chain nodes keep only `blocks_mib` of blocks, so older records are gone with the log's disks, though the state is not. `known_k1_…` and `known_k4_…` show both.

**Tests,** in `crates/cli/tests/cluster/restore.rs`: `chain_nodes_make_up_for_what_the_archive_lacks`,
`voters_disks_make_up_for_what_the_archive_lacks`, `machines_put_together_what_none_has_whole`,
`with_no_archive_the_chain_nodes_give_the_log_its_whole_history` and `state_that_is_final_outlives_records_that_are_nowhere`.

**Cost.** A chain node writes one more file of 9 to 20 KB for each slot, with two syncs, in up to half of `blocks_mib` again. On many machines
`restore` takes two rounds.

**Defaults.** `plan` makes no real network without an archive unless it is given `--no-archive`.

**Telling clients.** A restored log is on a new branch, so a cursor already gives the lost logs as removed, as `a_cursor_removes_the_logs_of_receipts_that_were_lost_with_their_disks` shows. A notice on `flotilla_reorgs` would reach nobody: every gateway stops for a restore, and that feed does not replay.

**Voters from backups that lack only the open slot** still go unnoticed. Having another node store its newest position was not built. To cover every receipt it needs a sync before each, and a lazy write would cover only some.
