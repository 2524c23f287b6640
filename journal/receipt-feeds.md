# Feeds of receipts

## The problem

A maker learns of a send's outcome only on the socket that sent it. Logs show no failures, and `flotilla_revisions` only what a reorg changed.

## The choice

Both feeds use the cursor and the paged walk that logs do. So removals, resuming and the bound on a slow reader are the same code. A part is decoded once for all subscriptions, and each then scans its entries.

| Question | Choice | What lost |
|---|---|---|
| Where the live feed starts | At the next receipt | The open block's start, as for logs, gives receipts from before the call. |
| What `from` matches | The signer, so a crossing shows on every chain | The receipt's `from`, which away from home is the system contract. |
| A block of 100,000 receipts in geth's feed | An array for each page of 4 MiB | One message would need hundreds of megabytes for each reader. |
| Many subscribers | Each counts as 256 subscriptions, so a gateway takes 1,024 | [Cohorts](../crates/gateway/src/methods/fanout/mod.rs) with an index of signers. Wallets by the thousand would need those. |

Their cost under load was not measured.
