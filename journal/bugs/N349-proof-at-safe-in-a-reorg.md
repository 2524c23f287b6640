# N349: a proof at `safe` failed with a definite error at a reorg

**Found by** a model tester of applications. `flotilla_getProof` gave -32000, `header not found` or `not verified yet`, in 3 of 3 reorgs, though its client had named no number.

**Cause.** A proof that waits for finality is pinned to the slot that its tag named. It stayed pinned when a reorg took that slot and ended the wait.

**Fix.** It is pinned only once the slot is final. Otherwise it starts again with what the client asked for.

**Test.** `reorg.test.mjs`: "a proof at `safe` that waits for finality…". It and the finder's script failed before the fix, and pass. **Cost.** None.
