# N383 and N385: a call to a delegated account took coin that its revoked send needed (N385 is fixed in part)

**Found by** a model tester of [N331's fix](N331-cheap-send-loses-its-nonce.md). Both are older than that fix.

## N383

An account's revoked `run` from chain 1 paid with its coin on chain 2. A sweep of it on chain 2 passed that, and the payment finally reverted. The redo guarded an account only for sends whose home is that chain.
Now it does so for its signer's sends on every home.

**Tests.** `a_call_takes_no_coin_from_a_send_that_is_owed_on_another_chain` has a new sweep, and `a_revoked_call_waits_behind_the_accounts_send_on_another_chain` a revoked one. With dc94070's fix undone both fail, because the sweep passes.
They check the order, and the owed send is a plain one, not a `run`.

**Cost.** A revoked call to a delegated account waits behind that signer's waiting sends on any chain.

## N385

The order was a sweep that had to wait, a refill and the account's payment. The refill passed the sweep, which then took its coin too, and the payment was dropped.
The payment must wait as well. A first test lacked that, and the payment passed the sweep together with its refill.

**Fix.** A waiting transaction that is addressed to a delegated account now hides it, as the account's own waiting sends do, while a later send of the account's is owed.
Each waits only for an earlier place, so there is no cycle.

**Tests.** All are in `redo/tests/passes/delegated.rs`. Without the fix `a_refill_does_not_pass_a_sweep_that_waits_…` loses the payment, and `whatever_waits_among_sweeps_and_refills_…` loses 8 of 41 transactions at one seed.
`a_costly_call_to_the_account_itself_…` shows that the redo still ends. In the bench's time it takes as long as before.

**Cost.** Anyone's waiting call to a delegated account holds up that account's later revoked sends, and the revoked payments to it, at worst until the redo is overdue.

**What is left.** A sweep through another contract or through `run` is not addressed to the account, and can still be passed: `known_n385_…`. It is a case of [K6](../../README.md#known-issues).

| Other ways | Result |
|---|---|
| Any waiting transaction hides every delegated account of its home chain that is owed a later send | Tried. It mends the sweep through a contract, but one costly call then holds up all those accounts, whatever it calls. It still misses `run`. Not kept. |
| A waiting transaction hides the accounts that its old frame wrote | Not built. A frame lists net writes, so a sweep and an equal refill leave none. It also does not say which transaction wrote what. |
