# N1500: the builder learned that a new contract has no code

- **Found by:** a model tester of the builder.
- **Showed as:** after one plain reorg, calls to some new contracts succeeded and ran nothing. Verifiers rejected the record, and that builder did it again when it next built.
- **Cause:** a frame was drafted while the creation was being written, and saw the account but not yet its code. The committer found the guess stale, but had made a lesson of it. Both tracers, and the machine that checks them, took absent code for empty code.
- **Fix:** `StateReader::code_by_hash` is the one way to read an account's code, and says "not in memory" if it is absent. No run then has a result, so two checks for such results are gone.
- **Other torn views:** a program is guarded by every account and slot that it read. That a hash names its code is all that it assumes without a guard.
- **Cost:** none. A guess that meets a torn view is made again.
- **Tests:** `nothing_is_learned_from_an_account_whose_code_has_not_been_written`, and `a_state_that_lacks_an_accounts_code_gives_no_result`. The random tests of overlapping frames always wrote code before accounts, which hid it. They now use both orders.
