# N231: stock clients reported two payments where one was made

The mechanism below was deleted by [No hash before the commit](../hash-after-commit.md).

**Found by** a model fixer of the gateway, from a lead.

**How it showed.** With the chain nodes paused for 11 s, a payment got its hash and was then refused. The next one took the same `pending` nonce, and ran.
viem reported success for both, even to different payees, since it takes a replacement's receipt for the original's. ethers did so for equal payments, which have the same bytes.

**Cause.** The nonce was free as soon as the gateway let go of a send, though its sender had only a hash or code 4. Each answer was true, but no stock client asks for a status.

**Fix.** The gateway remembers such a send. While it has the next nonce, the `pending` nonce fails with its hash. That ends
when the nonce is used, or after five minutes. At first a status query or a refused resend ended it too ([N294](N294-strangers-free-a-nonce.md)). A hash is given only once the signer is known, so that the nonce is.

**Rejected.** Counting the nonce leaves a gap, behind which every later send gets a hash and never runs. Offering the send until it runs feeds an overload, and does nothing for an invalid one.
With no time limit, one refusal would stop an unattended wallet for good. Five minutes outlast viem's wait of three.

**What is left.** It is in one gateway's memory, for the last 50,000 ([K13](K13-forgotten-sends.md)). A sync send that got code 4 and was then refused before its signature was checked has no known signer.

**Tests.** `sends.test.mjs`: "stock clients do not reuse the nonce…" and "nor is a nonce given out after code 4…" failed before the fix. Also `an_end_that_its_sender_does_not_hear_…`.

**Cost.** After such a refusal a stock wallet cannot sign through that gateway for up to five minutes. Such a refusal adds to two ordered sets. A send that runs pays nothing.
