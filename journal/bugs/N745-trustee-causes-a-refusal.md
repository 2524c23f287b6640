# N745: a trustee with code can cause the refusal that pays it (open)

- **Found by:** a review of the contracts, and reproduced in Foundry on a portal that was not frozen.
- **How:** a contract withdraws 1 ETH to a recipient that refuses coin while it is lending. The trustee borrows from it, calls `reclaim` from the callback, and gets the 1 ETH.
- **Cause:** `reclaim` refuses a signer with code for this reason, but not a trustee. Refunds have no such check either.
- **Why it is open:** a trustee should be a multisig, so the same check will not do. A fix needs a refusal that was recorded earlier by a caller with no code, which is a new step in the portal.
