# N86: a redo cut an early nonce's wait short

**Found by** a model tester of recovery: a send that had its hash was refused with `redo_stalled` after 5 to 10 s, not 60.

**Cause.** The builder shed it with everything else of a signer that waits for the redo, and a gateway repeats only a refusal for the nonce for a minute.

**Fix.** A nonce that would be early even after the redo goes back to waiting for its gap, and its refusal is not turned into one for load.

**Test.** `but_an_early_nonce_waits_for_its_gap_as_at_any_other_time`. **Cost.** None.
