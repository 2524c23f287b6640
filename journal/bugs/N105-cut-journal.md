# N105: a bad block in a chain node's journal silently lost its index

**Closed** by [proving the index whole](../proved-null.md), which says what is left. What follows describes 0.3.0.

**Found by** a model tester of the operator's tools. Final transactions were `unknown`.

**Cause.** fjall cuts its journal at the first entry that does not decode. That undid a manifest, while the removal of its rows was in a table already.

**Fix.** Each pruning is first counted in the database, and then in a file beside it. A database with a lower count than the file is corrupt.

**Left.** A store has no count until this release has run on it.

**Tests.** `a_journal_that_is_cut_before_a_pruning_is_corrupt`. Three more syncs for each pruning.
