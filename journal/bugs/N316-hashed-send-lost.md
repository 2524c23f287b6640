# N316, N320: a send that had its hash was refused while it waited for an earlier nonce

The mechanism below was deleted by [No hash before the commit](../hash-after-commit.md).

**Found by** model testers of [the deadline](K33-late-outcomes.md), which caused both. In N316 nonce 0 was refused and resent as advised. Nonce 1 was `refused` by then, and the rest were stuck.
In N320 a queue of 2,500 cold calls from one account was refused after its hashes, at 7 s.

**Cause.** Refusals for load used up the gateway's two further offers. They were free only while an earlier nonce was pending there, and only for 6 s after the send came.

**A first fix** made `earlier_nonce_refused` free. With the chain nodes paused for 3 s, `shard_unavailable` still used the offers up.

**Fix.** Offers are free while an earlier nonce is pending or known to be missing, until the gateway sees the nonce before the send execute. That lasts for 60 s from the hash, or from when the sender's queue last moved.
`early_nonces` is never free, and `sender_limit` only for 6 s, so that one sender cannot fill the gateway. The state is one field of each pending send.

**Not chosen.** Making offers free for every send that was ever early. Each send of a queue would then be offered for a minute after its turn had come, and feed an overload.

**Tests.** `behind_a_refused_or_pending_nonce_…`, `once_the_nonce_before_it_has_executed_…` and `a_queue_that_moves_is_not_refused` failed before the fix.
The first replaces a test that demanded the refusal at 7 s. `with_its_hash_it_waits_for_the_resend_…` fails without the first fix. `a_sender_that_is_over_its_limits_…` holds the two exceptions.

| On a cluster | Before | After |
|---|---|---|
| Chain nodes paused for 3 s, nonce 0 resent as advised | Nonce 1 was refused in 3 of 4 runs | In none of 4 |
| 2,500 calls of 8 dependent cold reads | 2,128 executed | All, in 10 s |
| 6,000 calls of 24 such reads | Not run | All, in 126 s |

**Cost.** Such a send is offered every 250 ms while it waits, and keeps its place in a window. Each ended send costs one more lookup in an ordered set, which was not timed.
If the earlier nonce executes through another gateway, or in a redo, this one does not see the turn come. Its offers then stay free for the 60 s, which lengthens [N270](N270-deferred-past-the-limit.md).

**Left.** A send whose turn has come still has two further offers only, so calls of 72 dependent cold reads were refused after their hashes. No send is pending for over 300 s.
