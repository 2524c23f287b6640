# N656: a proof at a block that had just become final gave -32002

**Found by** one failure of `follow.test.mjs` on a busy machine.

**Cause.** A gateway can learn that a slot is final before any chain node has stored it. A chain node waits only if it is one slot behind, and only for 1 s. Several slots can become final at once, and then every copy refused at once.

**Fix.** The gateway asks again while the copies are behind, within the read's time.

**Test.** `a_proof_waits_for_a_copy_to_store_its_slot`.

**Cost.** Such a proof keeps its turn among the reads while it waits.
