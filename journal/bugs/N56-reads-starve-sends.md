# N56: batches of small reads starved sends

**Found by.** A model tester of the gateway.

**How it showed.** Four batches of 10,000 `eth_getTransactionByHash` for a transaction with 40,000 logs delayed a bystander by up to 7 s.

**Cause.** Each call decoded the whole entry on the threads that serve sockets, and a batch never yielded.

**Fix.** An entry with over 256 logs is decoded once, on another thread, and shared. A batch yields every 2 ms.

**Test.** `mirror/parts.rs`: `an_entry_with_many_logs_is_decoded_once`.

**Cost.** A cache of 32 MiB.
