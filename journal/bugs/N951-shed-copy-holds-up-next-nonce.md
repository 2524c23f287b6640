# N951: a shed copy of an executed transaction held up the next nonce

**Found by** the simulator: 2 of 128 seeds failed with `held-up`, for different causes.

**The product's.** Nonce 5 of a key was left with a gateway that was cut off, and ran through another. The builder then shed a late copy, and remembered nonce 5 as a gap. So it refused nonce 6, sent 0.7 s after that receipt, with `earlier_nonce_refused`. This is inferred from the client's history, since the builder logs no shed copy. An account's own sequence had the same flaw.

**Fix.** Before it refuses for a shed nonce, the builder looks up the sender's next nonce, and forgets a shed one below it. If that is not in memory, a keyed send is admitted, and the account's own sequence is refused as before. Only a send that would have been refused pays for the lookup.

**The judge's.** The refusal of a key's nonce 1 was stamped in the microsecond in which the generator signed nonce 2, before it had read that refusal. All keys seemed busy, so it shared this one, and left a real gap. The judge compared only the times, and called the key free.

**Fix.** The judge also requires that the nonce before had its lasting receipt when the send left. That covers a send signed on a receipt that a reorg revokes, which depends on the redo. After the redo's receipt, the key is judged again. A plain send's hash alone no longer puts the next nonce under this rule.

**The package's sender** never shares a key, so it leaves no such gap. It could meet the builder's refusal, which it retried.

**Tests.** `a_shed_copy_of_what_has_run_refuses_nothing` and `a_key_is_free_only_after_a_lasting_receipt_for_the_nonce_before`.
