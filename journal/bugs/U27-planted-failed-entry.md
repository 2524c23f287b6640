# U27: a faulty builder could fail any transaction for good

- **Found by:** a model review of the manual's warnings.
- **Cause:** a replay takes `revisions` on trust, and any entry with a revision and no gas replays as a failed one.
- **Fix:** from rules 6, a verifier that meets failed entries asks the log for its abandoned frames, and looks in that chain's parts for each transaction with one revision fewer. The log already keeps those frames until their redo is final. A block with no failed entry costs nothing more.
- **Wrong guess:** that rejecting the record is enough. Its frames are then abandoned, so the redo was owed the planted entry, kept it failed, and verifiers accepted that. So after an invalid record the builder asks the same question, and treats an entry that was not owed as a competing transaction.
- **Lost:** judging every failed entry afresh after an invalid record, which revives true ones whose signers have signed anew. Checking exact places in the redo, which needs the log to keep every unfinal branch's redo, and bars nothing more: a builder may fail an owed transaction for its cost, and no verifier can measure that.
- **Left:** slots that a restore brings back are not checked, nor is anything by a follower or `verify`, since they have no abandoned frames. A faulty builder can still get a failed entry for a transaction that cannot run, by giving it a false receipt first.
- **Test:** `failed_entries::a_planted_one_is_rejected_and_its_transaction_runs_while_a_true_one_becomes_final`, and the log's `abandoned` tests.
