# N626: takeovers in a redo let a slot exceed its budget for code (fixed, but for weight)

**Found by** a model tester of the core. After three takeovers in one redo, a slot read 586 MiB of code, against 512. It became final.

**Cause.** `Budget::in_redo` counts another builder's frames as no code and no keys, since the log does not say how much they read.

**Fix.** A new run surveys the open slot's frames, as it does the owed ones, and new transactions must leave room for their code and keys too. The slot ends with the redo.
The redo's own transactions are still exempt: code that the view lacks counts as the most that it can be, and a guess must not push a revoked transaction into another slot.
Counting the frames by their gas instead would stop every send after a takeover.

**Test.** `a_takeover_gives_new_transactions_no_more_of_a_redone_slots_code` replaces the expected failure, which used the budget alone. It fails without the fix. The tester's case now reads 340 MiB.

**Cost.** Code that both builders read counts twice in that slot.

**Left.** Weight starts from zero at each takeover (`known_n626_…`). Only unpacking every entry gives it. A builder's new transactions would have to weigh about 2 GiB in one slot, and stay within its stored bytes.
