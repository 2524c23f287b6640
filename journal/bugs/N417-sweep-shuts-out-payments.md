# N417: in a redo, one sweep of a delegated account shuts out all payments to it

**Now by design:** [the ordered redo](../ordered-redo.md) holds back payments to any account that it has yet to write. The rules and tests below are gone.

**Found by** a model tester of [N383's fix](N383-coin-owed-on-another-chain.md). Plain payments are refused with `redo_stalled` until that account's revoked sends are redone.

**Cause.** A batch that draws on such an account is discarded, and the account then stays hidden from all new work.

**No fix was tried.** If the account were shown again, one sweep in each batch would have every batch run twice. The refusals are definite and timely, and nothing is lost. `known_n417_…` shows it.
