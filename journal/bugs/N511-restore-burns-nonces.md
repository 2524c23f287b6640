# N511: a restore's gap used up nonces

- **Found by:** a model tester of backup and restore.
- **Showed:** of 40 payments that were all sent again, 8 had status 0 and 8 got `nonce too low`.
- **Cause:** the redo left out lost frames. A later transaction then could not run, and its failed entry jumped the gap in nonces.
- **Fix:** after the first gap, survivors enter the redo as competing transactions, which run if they can and otherwise use nothing. `restore` prints the counts.
- **Test:** `a_lost_frame_costs_no_nonce_and_later_transactions_that_can_run_are_redone`.
- **Cost and limits:** their bytes stay in the ledger until the next reorg, so only 8 MiB are kept, and the rest are void. Their `revisions` start again at 0, and one that runs can revert for want of a lost transaction. Ending the redo at the gap was simpler, but voids receipts whose bytes survive. Leaving out only gaps in nonces would still fail a payment whose funds came from a lost one.
