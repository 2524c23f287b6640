# U27: a faulty builder could fail any transaction for good

- **Found by:** a model review of the manual's warnings.
- **Cause:** a replay takes `revisions` on trust, and any entry with a revision and no gas replays as a failed one.
- **Fix:** from rules 6, a verifier that meets failed entries asks the log for its abandoned frames, and looks in that chain's parts for each transaction with one revision fewer. The log already keeps those frames until their redo is final. A block with no failed entry costs nothing more.
- **Wrong guess:** that rejecting the record is enough. Its frames are then abandoned, so the redo was owed the planted entry, kept it failed, and verifiers accepted that. So after an invalid record the builder asks the same question, and treats an entry that was not owed as a competing transaction.
- **Lost:** judging every failed entry afresh after an invalid record, which revives true ones whose signers have signed anew. Checking exact places in the redo, which needs the log to keep every unfinal branch's redo, and bars nothing more: a builder may fail an owed transaction for its cost, and no verifier can measure that.
- **Without the log:** a follower, `verify` and the verifier of a restored slot have no abandoned frames. They now reject any failed entry on branch 0, where nothing has been revoked, and the redo runs its transaction. Bounding `revisions` by the branch would be stricter, but nothing checks it in other entries, so a false count would have every redo rejected.
- **The cause, from rules 7:** an exit, and a payment with no data to an account with no code, run no user's code. So neither can be too costly, and a verifier runs them anyway. `Machine::fail_for_cause` refuses their failed entries unless the state shows the cause, in the builder and in every replay, with no log. If one stops the engine, the builder's plain machine runs it. A payment is covered only at its first revision, since a later entry may repeat an earlier branch's failure.
- **Lost with that:**
  - *Running a payment whose false failure verifiers rejected.* The redo cannot tell it from a true failure in the same record, and either signer may have signed anew. That would turn a used nonce into a double payment. So the builder loses its epoch, and the entry stays failed.
  - *Having each entry state its cause.* A faulty builder would state a crash, which passes for any call. The state shows the other causes without being told.
  - *A digest of the abandoned frames in the header,* to prove to outsiders what was revoked. A builder can have any transaction truly revoked, by putting it in an invalid record. So the proof would cost a builder and verifier that collude one more reorg, and bar nothing.
- **Not fixed, and so still a known issue:**
  - *Proof for outsiders on later branches.* An abandoned frame is unsigned, and no final record commits to it. A builder and a verifier that collude could make one up, so archiving those frames would prove nothing. Treating the unprovable as unowed revives true failed entries, whose signers may have signed anew.
  - *The cause.* Any other transaction may fail for crashing the builder or for its CPU time, and no replay can refute either. Without those causes one transaction could stop a redo for ever.
  - *A false receipt first.* Its client may have seen that receipt, so the nonce must not become free, and the redo cannot tell a false receipt from a true one that the rejected record also held. The builder could already make the same transaction revert, with a fee, by running another first.
- **Test:** `failed_entries::a_planted_one_is_rejected_and_its_transaction_runs_while_a_true_one_becomes_final`, the log's `abandoned` tests, and the verifier's `a_failed_entry_is_rejected_with_no_log_if_no_reorg_came_before`. For the cause: `from_rules_7_a_payment_or_an_exit_fails_only_for_a_cause_that_a_replay_shows` and `a_culprit_that_runs_no_users_code_does_not_fail`. `known_u27_…` shows what is left.
