# N23: a final transaction was definitely refused

**Found by.** A model tester of the promises.

**How it showed.** A gateway gave a resend its receipt. Sixteen final slots later, with no builder, it answered another with code 5.

**Cause.** A receipt that was looked up was not remembered, as one that was waited for is.

**Fix.** The lookup remembers what it finds. So does `eth_getTransactionReceipt` on a full gateway.

**Test.** `tests/clients/sends.test.mjs`.

**Cost.** A read of a receipt takes the lock of the pending set.
