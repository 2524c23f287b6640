# N384, N386 and N387: what a tester of the gateway's further offers found

**Found by** a model tester of the fixes for [N316](N316-hashed-send-lost.md) and N294. The tests are in `send/pending/tests.rs`, and were not run without their fixes. Each fix costs a lookup.

| Id | What happened | Cause | Fix | Test |
|---|---|---|---|---|
| N384 | A moving queue that was over 60 s old was refused after a pause of 3 s. | Only its head knew when it last moved, and the head was refused. | Those behind remember it. | `an_old_queue_that_has_just_moved_…` |
| N386 | Anyone's refused resend turned the status `refused` into `unknown`. | The resend's sender heard the refusal, so it was not kept. | It is kept if an earlier sender may not have heard. | `a_refused_resend_leaves_the_status_refused` |
| N387 | A long call was offered for 60 s, and 29% of its busy word's writers were refused meanwhile. N316's fix caused this. | An authorization had used the nonce before it, which did not count as its turn. | It does. | `its_offers_count_too_once_an_authorization_…` |

**Left.** The gateway cannot see that the turn has come through another gateway or a `CREATE`, so offers are then free for 60 s (N270). A client can do as much by resending.
