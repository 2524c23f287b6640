# N84: a cut-off gateway's subscriptions stayed open and silent

**Found by.** A model tester of recovery.

**How it showed.** They gave nothing for 75 s, through a reorg.

**Cause.** Feeds waited for news with no limit, and retried a failed step for ever.

**Fix.** Every subscription closes with 1013 once its gateway has had no event for 10 s and no proof from the log that there is none, or once its own
steps have failed for 10 s.

**Test.** `tests/clients/streams.test.mjs`: "subscriptions close when their gateway cannot hear the log".

**Cost.** An outage of the log of over 10 s closes every socket that has a subscription, with its unanswered sends.
