# N1445: deleting records by the manual's rule stranded a withdrawal

- **Found by:** a model tester of the operator's tools.
- **Cause:** `claim` took only a hash, and only the record ties that to the withdrawal's number.
- **Fix:** `claim` also takes the number. If the record is gone, it looks through the checkpoint's state for unclaimed withdrawals that the key signed or receives, and claims those. Anyone may claim any withdrawal for its recipient, so that harms nobody. `--take-back` only lists them.
- **Cost:** that search asks Ethereum once for each withdrawal ever made. It cannot tell whether the hash was one of those that it pays, and says so.
- **Test:** "withdrawals are claimed though their records are deleted", in `tests/clients/bridge/pruned.mjs`.
