# N1730: `resend` gave a cached, revoked receipt as a success

- **Found by:** a model tester of the package's fixes, with a proxy that caches receipts and a reorg that gave the payment's nonce to another transaction.
- **Cause:** the fix of N1621 checked a receipt's block in `poll` alone. `fateOnceClosed` and `getClaims` took any receipt. Where the check did apply, the wait ended unknown, since the proxy kept giving the same receipt.
- **Fix:** `findReceipt` is the package's only reader of receipts. Unless the status shows a first execution, it compares the receipt's block with the chain's, and takes the right receipt from that block, which it names by hash. `bridge claim` checks its receipt's block too.
- **Cost:** one more read for the outcome of stored bytes, and up to two after a reorg.
- **Test:** "a proxy that keeps a revoked receipt for ever changes no outcome", in `sdk/test/scripted.test.mjs`.
