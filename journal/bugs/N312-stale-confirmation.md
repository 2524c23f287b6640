# N312: a paused gateway gave receipts that a reorg had revoked seconds before

**Found by** a model tester of the core, in about one pause of six.

**Cause.** [K9's fix](K9-receipt-already-revoked.md) asks the log before it gives a receipt, with a timeout. After a pause the answer and the timeout are both ready, and the answer is polled first.

**Fix.** An answer counts only within a second of its question. A pause between that check and the client remains, as K9 says.

**Test.** `a_receipt_stands_only_if_a_later_question_finds_its_branch`, which failed without the fix. **Cost.** Two readings of the clock for each question.
