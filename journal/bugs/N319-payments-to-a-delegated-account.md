# N319: payments to a delegated account were refused while a redo owed it a send

**Found by** a model tester of the fixes. They were refused for 13 s, as long as the redo took.

**Cause.** An account with code is [hidden](N223-factory-address.md) while its nonce is below one that an owed frame left it with. A delegated account's own sends raise that too.

**Fix.** The survey notes what each frame raised the nonce to before the account's own sends. New work may reach an account that is owed only those.
But a call to it runs its delegate, which could create a contract with an owed nonce, or spend the coin that an owed send needs. So the builder looks at the result first.
If such an account's nonce has changed or its balance has fallen, the batch is discarded and executed with all owed accounts hidden. That account then stays hidden until its sends are redone.

| Option | Why not |
|---|---|
| Compare the account's code with that at the fork | It misses a creation by the delegate, and lets a stranger's call drop an owed send. |
| Let only payments with little gas pass | `SELFDESTRUCT` moves the coin for 5,000 gas, and wallets give payments more. |

**Tests.** `payments_to_a_delegated_account_pass_its_own_revoked_sends` failed before. `a_call_that_would_take_their_nonce_or_their_coin_waits_and_others_do_not` and `payments_still_wait_if_anything_but_its_sends_raised_its_nonce` hold what must not change.
On a cluster the payment was refused before, and had a receipt in 30 ms after. A creation and a withdrawal were refused both times.

**Cost.** A frame of new work is executed twice, at most once for each such account in a redo. A new call may change the account's storage before its revoked sends run, as with any contract.

**Left.** Once a call has tried to take its nonce or coin, payments to the account wait as before.
