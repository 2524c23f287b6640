# N626: takeovers in a redo let a slot exceed its budget for code

**Found by** a model tester of the core. After three takeovers in one redo, a slot read 586 MiB of code, against 512. It became final.

**Cause.** `Budget::in_redo` counts another builder's frames as no code and no keys, since the log does not say how much they read.

**Fix.** A new run surveys the open slot's frames, as it does the owed ones, and new transactions must leave room for their code and keys too. The slot ends with the redo.
The redo's own transactions are still exempt: code that the view lacks counts as the most that it can be, and a guess must not push a revoked transaction into another slot.
Counting the frames by their gas instead would stop every send after a takeover.

**Test.** `a_takeover_gives_new_transactions_no_more_of_a_redone_slots_code` replaces the expected failure, which used the budget alone. It fails without the fix. The tester's case now reads 340 MiB.

**Cost.** Code that both builders read counts twice in that slot.

**Weight** started from zero at each takeover. From rules 6 a frame states the weight and the listings that its builder charged, in a spare flag of its first entry, for about six bytes.
A new run adds the open slot's to its budget, and new transactions leave what the owed frames state. The tests are in `redo::tests::costly::weight`.

| Option, not built | Why not |
|---|---|
| Work the weight out while skimming a part | A slot lists each read once, but the budget charges it in every frame. A slot of repeated reads would seem nearly weightless. |
| A field in the frame's header | That is hashed and positional, and every gateway and voter would carry it. |

**The redo's first frames** did not count that weight, since it came with the owed keys, for which only new transactions wait. Now each chunk of the redo carries it, so no frame can come first.
A standby has kept the open slot's surveys, and waits for nothing. `a_redos_first_frame_after_a_takeover_counts_the_weight_that_its_slot_has` fails without this.
