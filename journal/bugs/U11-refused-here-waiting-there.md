# U11: one gateway refuses what waits on another

**Found by** reading. Behind a proxy that repeats sends, the package could report a refusal of a payment that executed, and its retry paid twice.

**Cause.** No gateway sees another's pending sends, and a client's bytes may be on their way to one.

**First fix, now removed.** The package remembered its refused calls. An equal call takes the same nonce, or else looks for the refused bytes' receipt and gives that. Forcing the old nonce on the next send was rejected: that may be another payment. Calls with `onSigned` are left out, since a `resend` may have claimed the receipt.

**Failed attempt.** The first fix took a missing receipt to mean that another transaction had the nonce. But the `pending` nonce also counts a copy that still waits, so the retry signed the next one. A model tester of the fixes to sends stalled the builders, and paid 200 for 100. Now a missing receipt counts only after the same node has executed that nonce. Until then the retry waits, and an abort forgets nothing. Resending the old bytes was rejected: if they have expired and the nonce stays free, the outcome stays unknown.

That memory was one process's, so a job queue's retry in another paid twice.

**Fix.** [The package takes no reply for proof](../final-refusals.md). The single refusal remains, as a limit that the manual states: no gateway knows what is on its way elsewhere.

**Tests.** "no error is a refusal while another copy can execute" in `sdk/test/scripted.test.mjs`, and "a proxy's refused repeat does not hide its first try…" in `package.test.mjs`.

**Cost.** 4,300 gas and one read for each send, and a refusal of signed bytes waits for finality.
