# K13: a restarted gateway forgets its pending and refused sends

**Closed** by [No hash before the commit](../hash-after-commit.md).

**Found by.** A model's review of the manual. A model tester showed it with an early nonce and a restart.

**How it showed.** The status went from `pending` to `unknown`, and the transaction never ran.

**Cause.** Those states are only in the memory of the gateway that took the send.

**Fix.** None was made. `unknown` is a true answer: it is what every other gateway says meanwhile, it promises neither outcome, and a resend is safe. A restarted gateway
cannot rebuild these states, because a transaction that has not run may be on no other node. Its own disk would not do either, as a gateway may return with none. Each send would have to
be written to the log before its hash is given, so anyone with no funds could fill the log.
Copying sends to other gateways would fail the same way when all restart, or if there is one. A restart also forgets which nonces [N231](N231-nonce-freed-unseen.md) holds back, so a stock client that
still waits for a lost send can take the next one's receipt for it. To refuse every `pending` nonce for five minutes after each start would stop all wallets at each rolling restart.

**Test.** `known-issues.test.mjs`: K13, which is expected to fail.

**A second part is fixed.** Chain nodes numbered a dropped transaction's listings in one byte, so `revisions` counted no more than 255 of them. Later listings now have
longer keys, and stored ones keep theirs. Listings that an earlier release left out stay uncounted. The count is still 16 bits, as in a receipt, which takes 65,535 reorgs
of one transaction to fill. `every_listing_of_a_dropped_transaction_is_counted` tests it, and its first form failed before the fix.
