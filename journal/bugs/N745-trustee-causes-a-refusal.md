# N745: a trustee with code can cause the refusal that pays it

- **Found by:** a review of the contracts, and reproduced in Foundry on a portal that was not frozen.
- **How:** a contract withdraws 1 ETH to a recipient that refuses coin while it is lending. The trustee borrows from it, calls `reclaim` from the callback, and gets the 1 ETH.
- **Cause:** `reclaim` refuses a signer with code for this reason, but not a trustee. Refunds have no such check either.
- **Fix:** a refusal counts only in a call that is the whole of its transaction: the caller is the origin, and has no code. A trustee with code appoints an agent's key to make that call, and the payment still goes to the trustee. A stolen agent's key can only settle a shortfall early.
- **What lost:** recording a refusal first, and paying the trustee later. One true refusal would then let it cause the second. Checking only for code misses a trustee that calls from its constructor.
- **Tests:** `test_aTrusteeWithCodeCannotCauseTheRefusalThatPaysIt` and the one after it, in `Rules.t.sol`.
