# N176: the `pending` nonce was a used one for EIP-7702 accounts (fixed in part)

**Found by** a model tester of the gateway's fixes. It went back in a redo after the account's code had created a contract. It also left out a waiting send's own authorization.

**Cause.** [N149](N149-pending-nonce-in-a-redo.md)'s fix asked only whether that very nonce was owed. [N150](N150-pending-nonce-after-a-timeout.md)'s counted one nonce for each send.

**Fix.** The read waits if that nonce or a later one is owed. A pending send also counts the authorizations that its sender signed for the next nonces.
The gateway always recovers eight for each send. Nobody has paid yet, so all sends share 2,048 more a second. Recovering more only for funded senders was rejected: a sending gateway has no state, and a funded send with an early nonce costs nothing either.

The read also waits, for up to 8 s, for another sender's waiting send that carries the account's authorization for that nonce. Counting it was rejected: an authorization for every chain
is public once it is used on one, so anyone could leave a gap in the account's nonces with a send that cannot run. A send that is found to wait for an earlier nonce is not waited for.

**What is left.** A waiting or revoked call, even the account's own, may make the account's code create a contract, which only executing it in its final order shows. A delegated account's read could wait for every
waiting send, but then anyone could delay them all. It would not close the gap either: the same call may come a moment after the answer, or through another gateway. The account's send then gets `nonce too low`.
Past those 2,048 a second, a send's later authorizations are not seen. Waiting for every send with unread ones would let anyone delay all new accounts.

**Tests.** `nonces_are_owed_at_home_until_the_redo_ends_even_through_another_reorg`, and `sends.test.mjs`: "a pending nonce counts a waiting send's authorization…" and
"…waits for a sponsor's send…". "…counts all of a waiting send's authorizations" gave 9 for 301 with only the eight. "a pending nonce cannot count a contract…" shows the limit that is left.

**Cost.** One more recovery for each authorization in a send, up to sixteen, and about a tenth of a core at most for the rest.
