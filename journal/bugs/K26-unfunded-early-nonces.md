# K26: keys with no coin evicted a funded sender's early nonces

**Found by** reading, and shown by a model tester of the known bugs with 66,000 keys.

**Cause.** The room for early nonces was shared by size alone. **Fix.** When it is full, senders that cannot pay for their first transaction go first.

**Test.** `early_nonces_that_cannot_pay_displace_none_that_can`. **Cost.** None. Keys that each hold one transaction's fee still compete by size.
