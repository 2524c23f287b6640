# N266: a redo held an invalid transaction behind a hidden account

**Found by** a model fixer, from a tester's lead. No release had it.

**Cause.** The engine can report a missing key before it looks at the nonce. So a revoked transaction whose nonce was spent, and which reached a [hidden account](N223-factory-address.md), waited as long as that was hidden: up to 15 s, with its signer's later ones.

**Fix.** One that meets a hidden account is dropped at once if its nonce is spent.

**Test.** `one_whose_nonce_is_spent_is_dropped_though_it_reaches_a_hidden_account` fails without that check. It was not run on a cluster.

**Cost.** One more read for each such transaction.
