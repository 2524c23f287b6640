# N316: a send that had its hash was refused within a second of the nonce before it (fixed in part)

**Found by** a model tester of [the deadline](K33-late-outcomes.md), which caused it. Nonce 0 was refused and resent as advised. Nonce 1 was `refused` by then, and the rest were stuck.

**Cause.** More refusals now make the builder refuse later nonces as `earlier_nonce_refused`. Those used up the gateway's two further offers before the advised resend was due.

**Fix.** That refusal shows that the nonce is early, so the send waits its 60 s.

**Test.** `with_its_hash_it_waits_for_the_resend_of_an_earlier_nonce_that_was_refused`. It was not run without the fix. **Cost.** Such a send is offered every 250 ms while it waits.

**Left,** with no test. The finder's script now passes with cold keys and with a pause of 1 s. With the chain nodes paused for 3 s it fails 4 of 4, since `shard_unavailable` uses up the offers too.
Any refusal for load should be free while an earlier nonce is known to be missing.
