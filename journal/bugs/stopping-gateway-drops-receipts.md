# A stopping gateway could drop committed receipts

**Found by** a model reviewer, from reading. It was not reproduced.

**Cause.** The drain waited only for pending sends. One whose receipt waits for the log to name its branch is no longer pending, and had 250 ms.

**Fix.** The drain also waits for every send whose answer is not yet known, within the same 2 s.

**Test.** None. The leader must freeze between a stale push and the next question.

**Cost:** a gateway that stops during an election can take up to 2 s longer.
