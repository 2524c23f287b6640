# K28: a restore with no archive forgot a revocation

- **Found by:** a model, before 0.4.0, which listed it as a known issue.
- **Showed:** if only one node remembered it, the key counted again, and nothing said so.
- **Cause:** a restored log takes a revocation from two chain nodes, since one node's word could shut out every other. It ignored the rest.
- **Fix:** a restored log asks every running node for its list, as well as the holders that it waits for. It does not serve while one has a revocation that some voter lacks, and names both. The operator gives the voters that list, or vouches.
- **Not chosen:** signed revocations need new entries and files, and do nothing for those already made. They would also have to be believed from an operator's key that has itself been revoked.
- **Second fix,** for a node that is stopped: `restore` gathers every role's list, and waits for all if the archive is new. It believes the operator's file, and log and chain nodes. It puts any other node's word to the operator. `a_restore_with_no_archive_heeds_a_revocation_that_only_a_stopped_gateway_remembers` replaces an expected failure that ran no `restore`.
- **Third fix:** what was left was a revocation that missed an archive which has records, and was only on a stopped machine. No restore can find that without waiting for every machine. The fault was to confirm it, so `revoke` now succeeds only once the leader has copied it to every archive. `a_revocation_is_confirmed_only_once_the_archive_has_it` replaces the expected failure, whose revocation no command had confirmed.
- **Test:** `a_restored_log_waits_for_the_operator_if_one_node_remembers_a_revocation`. Its first form restored to slot 0, which is a new log, and failed with and without the fix. The corrected one was run only with the fix. It replaces an expected failure that demanded that one node be believed.
- **Cost:** any one node can hold a restored log until a vouch. Each look takes up to 0.5 s more if some node is silent.
