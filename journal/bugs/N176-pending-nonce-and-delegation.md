# N176: the `pending` nonce was a used one for EIP-7702 accounts (fixed in part)

**Found by** a model tester of the gateway's fixes. It went back in a redo after the account's code had created a contract. It also left out a waiting send's own authorization.

**Cause.** [N149](N149-pending-nonce-in-a-redo.md)'s fix asked only whether that very nonce was owed. [N150](N150-pending-nonce-after-a-timeout.md)'s counted one nonce for each send.

**Fix.** The read waits if that nonce or a later one is owed. A pending send also counts the authorizations that its sender signed for the next nonces.
The gateway recovers at most eight for each send, since nobody has paid yet.

**What is left.** Another sender's waiting or revoked call may make the account's code create a contract, which only executing it shows. Its waiting send may also carry
the account's authorization. Counting those would mean recovering all of them unpaid, and has not been tried.

**Tests.** `nonces_are_owed_at_home_until_the_redo_ends_even_through_another_reorg`, and `sends.test.mjs`: "a pending nonce counts a waiting send's authorization…".
"Known issue N176" shows what is left.

**Cost.** One more recovery for a send with its own authorization.
