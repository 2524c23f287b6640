# N293, N294: a late code 4, or anyone's status query, freed a dropped send's nonce

The mechanism below was deleted by [No hash before the commit](../hash-after-commit.md).

**Found by** a model tester of the clients. Both made a stock client confirm two withdrawals for one. N293 took a sync send that got code 4 after its frame was read. N294 took only a payee who looked the hash up.

**Cause.** [The guard](N231-nonce-freed-unseen.md) guessed what the sender knew. It took a waiting request for a delivered receipt, and any status query for the sender's.

**Fix.** No answer frees the nonce: only its use does, or time. A receipt that may turn into code 4, because it was revoked, its request has gone or it could not be rendered, is remembered ([N251](N251-drop-missed-when-far-behind.md)).

**A first fix** still freed it when a resend was refused as invalid. But anyone who has seen the bytes can resend them, such as the payee of a dropped payment.

**Rejected.** Freeing for the sender's address or connection: a proxy, a pool or the exchange's own monitor shares those.
Guarding sync sends that had their receipts too: programs that follow 0.2.0's manual would stop for five minutes after each drop, and at a full rate those sends would push out the others in seconds.

**Left.** A receipt that is lost after the gateway has made it counts as given ([N237](N237-dropped-send-frees-its-nonce.md)).

**Tests.** Three in `sends.test.mjs` demand that neither a status nor a refused resend frees the nonce. All three failed on a cluster with only the first fix. The first also fails if a status frees the nonce. `a_receipt_stands_only_if_…` has the late code 4, and fails if that receipt is not remembered. Both of the finder's scripts passed with the first fix.

**Cost.** A wallet that has read `dropped` or `refused`, or whose resend is refused as invalid, must set the nonce that the error names, or wait five minutes.
