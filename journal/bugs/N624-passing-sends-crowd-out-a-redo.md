# N624: sends that passed a redo turned a success into a final revert

**Found by** a model tester of the core. Strangers' calls used the slot's budget for code, so a revoked bid moved to the next block, past its deadline. 0.4.0 does the same.

**Cause.** Only gas was reserved for the redo.

**Fix.** New transactions leave what the owed frames used of gas, code, keys and stored bytes, and room for the heaviest transaction if one may need it.

**Tests.** `new_transactions_leave_a_redo_the_code_that_it_owes_and_take_the_rest` and `a_stranger_waits_for_a_redo_that_needs_the_slots_whole_budget_of_code`.

**Cost.** No send passes the redo of a slot that was over half full of keys or bytes. Code that the builder lacks counts as 24 KiB.

**Weight** was left out, since frames did not give it. [They do from rules 6](N626-takeovers-overfill-a-redone-slot.md).
