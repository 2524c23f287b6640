# N334: in a redo, the `pending` nonce left out a revoked CREATE

**Found by** a model tester of the core. Another's call made an EIP-7702 account create a contract. After a reorg the account's `pending` nonce went from 3 to 2, and a payment signed with it got `nonce too low`.

**Cause.** The read waited only for nonces that were signed: those of senders and of authorizations ([N176](N176-pending-nonce-and-delegation.md)).

**Fix.** It also waits while an account with code has a lower nonce than an abandoned part left it with.

**Left.** A redone call may create more than it did at first, which is N176.

**Test.** `a_nonce_that_an_accounts_code_used_is_owed_too` fails without the fix. The finder's script failed before the fix, and passes.

**Cost.** The first `pending` nonce of a chain in a redo decodes its abandoned parts twice. That of a factory, or of a contract whose creation is revoked, waits too.
