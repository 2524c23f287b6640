# N511: a restore's gap used up nonces (fixed in part)

- **Found by:** a model tester of backup and restore.
- **Showed:** of 40 payments that were all sent again, 8 had status 0 and 8 got `nonce too low`.
- **Cause:** the redo left out lost frames. A later transaction then could not run, and its failed entry jumped the gap in nonces.
- **Fix:** after the first gap, survivors enter the redo as competing transactions, which run if they are valid and otherwise use nothing. `restore` prints the counts.
- **Test:** `a_lost_frame_costs_no_nonce_and_later_transactions_that_can_run_are_redone`.
- **Cost and limits:** their bytes stay in the ledger until the next reorg, so only 8 MiB are kept, and the rest are void. Their `revisions` start again at 0. The printed count does not tell those from the lost ones: of 200 surviving calls of 100 kB, 87 were redone. Ending the redo at the gap was simpler, but voids receipts whose bytes survive. Leaving out only gaps in nonces would still fail a payment whose funds came from a lost one.
- **Still open:** a valid call that needed a lost one reverts, and uses its nonce. A model tester of restores sent 30 dependent calls again after a gap, and 25 ended with status 0. The expected failure is `known_n511_a_call_that_needed_a_lost_one_can_be_sent_again`. The manual wrongly said that such calls use no nonce.
- **It caused** [N632](N632-sends-overtake-a-restores-redo.md).
