# N511: a restore's gap used up nonces

- **Found by:** a model tester of backup and restore.
- **Showed:** of 40 payments that were all sent again, 8 had status 0 and 8 got `nonce too low`.
- **Cause:** the redo left out lost frames. A later transaction then could not run, and its failed entry jumped the gap in nonces.
- **First fix, replaced:** survivors after the gap ran as competing transactions, up to 8 MiB. A valid call that needed a lost one then reverted and used its nonce: 25 to 29 of 30. It also caused [N632](N632-sends-overtake-a-restores-redo.md).
- **Fix:** the redo ends at the first lost frame. The rest are listed in order, for the operator to send again.
- **Not chosen:** keeping a survivor whose status and logs are as before. It can still make a lost call revert when that is sent again, as by withdrawing an allowance. Nothing shows which keys a lost frame used.
- **Tests:** `a_call_that_needed_a_lost_one_can_be_sent_again`, `a_lost_frame_costs_no_nonce_and_later_transactions_are_listed_to_be_sent_again`.
- **Cost:** unrelated transactions after the gap lose their receipts until they are sent again. New sends can run before those.
