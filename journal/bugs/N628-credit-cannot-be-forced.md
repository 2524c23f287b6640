# N628: a network could ignore a key that has a delegate

- **Found by:** a model reviewer of the bridge's contracts.
- **Showed:** behind a censoring proxy, neither of two exits ran, and checkpoints went on for nine days. On 0.4.0 both ran.
- **Cause:** N521's fix made coin for an account with code a credit, and no exit could force `retry` or `sendBack`. If that coin was the key's gas, its exits could not pay, and so counted as served.
- **Fix:** the bridge pays such a key by `SELFDESTRUCT`, which runs no code, when the key itself asks: by depositing, or by posting a credit's number as an exit. Paying every delegated key that way was rejected. It logs no transfer, so an exchange whose deposit addresses have a sweeper as their delegate would miss bridged deposits. Forcing only `sendBack` leaves the key's tokens without gas. The first form looked for its probe on chain 1 by a crossing, which always fails there, so only the first payment worked. The cluster test caught that.
- **Test:** `test_aKeyWithADelegateGetsItsOwnDepositAndACreditThatItDemands`, the invariants, and "a key gets its own deposit and a credit that it demands" on a cluster.
- **Cost:** one more crossing for each deposit of coin to another chain.
- **Without the fix:** with `_payKey` always reverting, the Foundry test failed, and the cluster test found 0 wei of the key's own 4. The invariants still passed, so they do not show this bug.
