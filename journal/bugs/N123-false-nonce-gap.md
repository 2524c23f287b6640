# N123: a slow redo called a nonce with no gap too high

**Found by** a model tester of the gateway's and the redo's fixes. It came from [N86](N86-early-nonce-in-a-redo.md)'s fix. A revoked call had made an EIP-7702 wallet create a contract, which takes a nonce.

**Cause.** The builder foresaw the nonce after the redo from transactions and authorizations alone.

**Fix.** It foresees nothing for an account that has code, that the redo may delegate, or that is not in memory, nor while competing transactions have yet to run. Such a send gets `redo_stalled`.
If it has its hash and is early, the gateway keeps it waiting ([N124](N124-early-nonce-in-a-halt.md)).

**Wrong guess.** That the survey gives an authorization every nonce. It gives it one, so a claim now says whether it has any.

**Tests.** `no_nonce_is_called_too_high_while_the_redo_may_run_its_accounts_code`, and `nor_while_the_redo_may_give_its_account_code`. N86's test now fetches the account first, as the prefetcher does. **Cost.** None.
