# N221: a payment passed the redo of its contract's deployment

**Found by** a model reviewer, as a lead from [N159](N159-coins-at-a-proxy.md). After a reorg, a payment could run while its contract's deployment was still owed. It met no code, succeeded, and left its coins where the
contract never credited them. That could happen to a new payment, or to a revoked one once the redo had given up its order.

**Cause.** Only signers were kept behind their revoked transactions.

**Fix.** The survey also lists the accounts that the abandoned frames wrote and left with code. While such an account has no code and its frame is owed, the engine is told that it is not in memory.
So whatever reaches it waits, by any path and on any chain. That covers proxies and EIP-7702 delegations. A redo's own deployments must see their accounts, so a frame that is out of order first runs with nothing hidden.
If it did more with such an account than give it code, it runs again with all hidden, and what missed one is redone in order. That caused [N222](N222-unrelated-deployments-held.md), which replaced this rule. A redo now keeps its order until its survey is done.

| Option | Why not |
|---|---|
| Look only at a transaction's target | A router or a crossing can pay the account. |
| Always hide them from a redo that is out of order | Each user's first crossing opens a proxy, so one costly call would hold all those up. |

**Tests.** `a_new_payment_to_a_contract_waits_for_its_revoked_deployment`, `so_does_a_revoked_one_when_others_pass_that_deployment` and `another_signers_deployment_still_passes_a_costly_call`.

**Cost.** One branch for each read by the engine, and the survey decodes writes. In a redo, a lookup for each account that has no code.

**Left.** If the deployment is dropped, or fails on the new branch, a later payment meets no code, as after any chain's reorg. [N223](N223-factory-address.md) and [N224](N224-changed-delegate.md) have further cases.
Other revoked writes, such as a contract's initialization, can be passed (K11).
