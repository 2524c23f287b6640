# N1401: a witness's word was overwritten

- **Found by:** a model tester of the log, on 0.6.0.
- **Showed:** two voters of three started from copies while the gateways ran on. The log served without up to 140 receipts, on the same branch.
- **Cause:** a gateway has four clients of the log, and three of them say that they saw nothing chosen. The voter kept the last word under each name.
- **Fix:** it keeps the furthest, and does the same for followers' cursors. The check after a start now includes the stream, so no leader is elected while a witness is ahead. Reads and subscriptions are refused in an impasse too.
- **Cost:** restarting the gateway no longer ends the wait. The operator must put the disks back or name it.
- **Tests:** `a_witness_holds_the_log_back_…`, and the simulator's `Witnessed` with the planted `ForgottenWitness`.
