# N318: a new account's first send had no outcome until a slow redo ended

**Found by** a model tester of the fixes. A stranger's authorization shared a revoked part with the account's funding, and the send had no outcome for 13 s.

**Cause.** The [survey](K32-slow-takeover-in-a-redo.md) takes every account of such a part for an authority, and gave its claim nonce 0. So a send with nonce 0 looked as if it might be revoked itself, and such a send is never refused.

**Fix.** An authority's claim has no nonce. The send still does not pass the frame, but it is refused at its deadline like any other. Revoked transactions have claims of their own, with their true nonces.

**Test.** `a_first_send_is_refused_in_time_though_its_account_shared_a_part_with_an_authorization` failed before. On a cluster the outcome took 12.9 s before, and 1.1 s after.

**Cost.** None.
