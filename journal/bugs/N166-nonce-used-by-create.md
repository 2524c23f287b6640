# N166: a nonce that a delegated account's CREATE had made next waited 5 s

**Found by** a model tester of the builder's fixes, on an idle cluster. It is the rest of [N76](N76-nonce-used-by-authorization.md).

**Cause.** The pool looked for nonces that others had used only after a frame of new work with authorizations.

**Fix.** After every frame, a redo's too, it also looks at each written account that has code.

**Test.** `a_nonce_that_a_delegated_accounts_create_has_made_next_runs_in_a_second`.

**Cost.** While any sender waits for a nonce, a pass over each frame's writes, and a lookup for each account with code among them.
