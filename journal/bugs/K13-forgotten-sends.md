# K13: a restarted gateway forgets its pending and refused sends (open)

**Found by.** A model's review of the manual. A model tester showed it with an early nonce and a restart.

**How it showed.** The status went from `pending` to `unknown`, and the transaction never ran.

**Cause.** Those states are only in the memory of the gateway that took the send.

**Fix.** None was made. `unknown` is a true answer: it is what every other gateway says meanwhile, it promises neither outcome, and a resend is safe. A restarted gateway
cannot rebuild these states, because a transaction that has not run may be on no other node. Its own disk would not do either, as a gateway may return with none. Each send would have to
be written to the log before its hash is given, so anyone with no funds could fill the log.

**Test.** `known-issues.test.mjs`: K13, which is expected to fail.

**A second part, also open.** Chain nodes number a dropped transaction's listings in one byte. Once one transaction has been dropped with 255 lost receipts, which takes as many reorgs,
its `revisions` no longer counts later drops. A fix was not tried: longer index keys for the later listings would do. Its test is `known_k13_…` in `chain/src/index/tests.rs`.
