# N293, N294: a late code 4, or anyone's status query, freed a dropped send's nonce

**Found by** a model tester of the clients. Both made a stock client confirm two withdrawals for one. N293 took a sync send that got code 4 after its frame was read. N294 took only a payee who looked the hash up.

**Cause.** [The guard](N231-nonce-freed-unseen.md) guessed what the sender knew. It took a waiting request for a delivered receipt, and any status query for the sender's.

**Fix.** Only the answer to a send of the same bytes counts as telling its sender. A status query frees nothing. A receipt that may turn into code 4, because it was revoked, its request has gone or it could not be rendered, is remembered ([N251](N251-drop-missed-when-far-behind.md)).

**Rejected.** Freeing for the sender's address or connection: a proxy, a pool or the exchange's own monitor shares those.
Guarding sync sends that had their receipts too: programs that follow 0.2.0's manual would stop for five minutes after each drop, and at a full rate those sends would push out the others in seconds.

**Left.** Someone else who sends the same bytes, and is told that they are invalid, frees the nonce. A receipt that is lost after the gateway has made it counts as given ([N237](N237-dropped-send-frees-its-nonce.md)).

**Tests.** Two in `sends.test.mjs` demanded that a status frees the nonce. They now demand that it does not, and that a refused resend does. `a_receipt_stands_only_if_…` has the late code 4. Both of the finder's scripts now pass.

**Cost.** A wallet that has read `dropped` or `refused`, and will not resend, must set the nonce that the error names, or wait five minutes.
