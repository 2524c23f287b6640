# N236: after a restore a gateway briefly called a final payment not final

**Found by** a model tester of the restore fixes.

**How it showed.** Clients that polled while the gateway came up got `executed` for a payment that had been `final`, and an older `finalized` block, for some milliseconds.
It took verifiers that started late: 5 of 8 such restores.

**Cause.** [N200](N200-final-slot-restored-as-sealed.md)'s fix waited until the log had the restored slots as final. But the follower had started before that wait, so its queued `CaughtUp` opened the gateway
ahead of the `Final` events behind it.

**Fix.** The gateway answers from its ledger, and publishes its position, only while its own final slot has reached the newest restored one.

**Test.** `it_answers_nothing_until_it_has_applied_the_finality_of_restored_slots` fails without the fix.

**Cost.** One comparison for each use of the ledger.
