# N384, N386, N387, N414 to N416 and N422: what testers of the gateway's further offers found

**Found by** a model tester of the fixes for [N316](N316-hashed-send-lost.md) and N294. The tests are in `send/pending/tests.rs`, and fail without their fixes. Each fix costs a lookup.

| Id | What happened | Cause | Fix | Test |
|---|---|---|---|---|
| N384 | A moving queue that was over 60 s old was refused after a pause of 3 s. | Only its head knew when it last moved, and the head was refused. | Those behind remember it. | `an_old_queue_that_has_just_moved_…` |
| N386 | Anyone's refused resend turned the status `refused` into `unknown`. | The resend's sender heard the refusal, so it was not kept. | It is kept if an earlier sender may not have heard. | `a_refused_resend_leaves_the_status_refused` |
| N387 | A long call was offered for 60 s, and 29% of its busy word's writers were refused meanwhile. N316's fix caused this. | An authorization had used the nonce before it, which did not count as its turn. | It does. | `its_offers_count_too_once_an_authorization_…` |

**A model tester of those fixes** found that two were incomplete, and that one had a fault of its own. The same tests have these cases, and failed without these fixes.

| Id | What happened | Cause | Fix |
|---|---|---|---|
| N414 | N384 again, if the head's resend was refused too, or came 10 s later. | The resend's lack of a time replaced the queue's. And the wait after `nonce too high` counted only from the hash. | The later time is kept, and one rule gives every such wait. |
| N415 | N386 again, five minutes later. | It went by a record that expires sooner than the status. | A resend remembers the status that it replaced. |
| N416 | After a pause of 3 s, a send was refused though 245 earlier nonces were pending. N387's fix caused this. | An authorization that was skipped counted as its turn. | No send is due while an earlier nonce is pending. |
| N422 | N384 again, found by a third tester, if the queue stopped at a gap or an invalid send. | Only the very next nonce was told of a move. | The first that is pending is told, whatever ended. |

**Left.** A skipped authorization still counts as the turn of a send that has no earlier nonce pending. The gateway cannot see that the turn has come through another gateway or a `CREATE`, so offers are then free for 60 s (N270). A client can do as much by resending.

**Cost.** With these and the chain nodes' fixes N390 and N425, three alternate runs of `tidewater.toml` at 40,000 had a p50 of 33.3, 32.6 and 32.6 ms, against 33.9, 33.4 and 32.9 before. They refused 513, 0 and 0 sends, against 1,382, 0 and 169.
