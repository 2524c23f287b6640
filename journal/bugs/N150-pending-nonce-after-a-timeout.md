# N150: the `pending` nonce left out a sync send that had timed out

**Found by.** A model tester of the clients.

**How it showed.** A withdrawal got code 4 and was `pending`. viem signed the next with the same nonce and bytes, and reported two successes for one payment.

**Cause.** A gateway counted only the transactions whose hash it had given for `eth_sendRawTransaction`.

**Fix.** It counts every transaction that it holds. Counting at a timeout would not do, since a client can give up without the gateway's knowing.
The read first waits until the signers of all earlier sends are known.

**Test.** `a_pending_nonce_counts_a_sync_send_that_timed_out` failed before the fix. Also `every_nonce_is_listed_once_its_signer_is_known_…`, for the wait.

**Cost.** Each send is added to one more ordered set, and removed from it. Under load a `pending` nonce waits for the signature checks before it.
