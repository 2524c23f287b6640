# N237: ethers confirmed two payments for one, if a reorg dropped the first

The mechanism below was deleted by [No hash before the commit](../hash-after-commit.md).

**Closed** by [the ordered redo](../ordered-redo.md).

**Found by** a model tester of the fixes to sends.

**How it showed.** A wallet paid and waited for 8 confirmations. A reorg took its funds, so the payment was dropped. Its next, equal payment got the same `pending` nonce, and so had the same bytes. Both waits succeeded.
viem did the same for different payees, if the drop came before its next poll.

**Cause.** [N231](N231-nonce-freed-unseen.md)'s guard covered only sends that ended without executing. The gateway forgot a send's nonce once it executed.

**Fix.** The gateway keeps the nonces of executed sends that it answered with a hash or code 4. A frame that lists one as dropped puts it under N231's guard.
[N251](N251-drop-missed-when-far-behind.md) changed how a drop is noticed.

**Not chosen.** Guarding every dropped nonce on every gateway. That would stop senders who have had a receipt and track it, and would decode abandoned parts during a redo.

**What is left.** It is in one gateway's memory, for the last 100,000 such sends ([K13](K13-forgotten-sends.md)). A sync send that got its receipt is not guarded, which "known issue N237" shows.

**Test.** `sends.test.mjs`: "nor is the nonce of a send that a reorg dropped…" failed before the fix.

**Cost.** One insertion for each executed `eth_sendRawTransaction`, and up to 10 MiB. On a gateway that only sends, a `pending` nonce takes one more round trip to the log.
