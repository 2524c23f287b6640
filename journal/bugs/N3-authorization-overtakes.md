# N3: a redo ran an authorization before its signer's transaction

**Found by** a model tester of the promises. A sponsor's payment said success and paid nothing, and a signer could cancel her own receipted call.

**Cause.** Once a redo gave up its order, it held back only transactions with the same sender as one that had stepped out. The engine's lines are by sender too.

**Fix.** One that steps out holds back everything that shares any key with it, as sender or authority. An offer ends before a transaction that the engine would not keep behind an
earlier one with a shared key (`redo/pass.rs`). Teaching the engine about authorities would have put their recovery on its thread.

**Test.** `an_authorization_and_its_signers_transactions_do_not_pass_each_other`.

**Cost.** Out of order, transactions that are linked by an authorization take a frame each.
