# N1629: a follower that knows it is behind gives address lists and the fee as current (open)

- **Found by:** a model tester of the clients.
- **Showed as:** cut off for 13 s, it refused `eth_blockNumber`, but listed 1 of an address's 3 final transactions as all, and gave the old `eth_gasPrice`. It called another server's cursor damaged, which clients do not retry.
- **Cause:** the gateway's `methods/addresses.rs` and `gas_price` never call `check_current`, and the first takes a cursor that is ahead for a damaged one.
- **The fix to try:** answer all three with -32002.
- **Test:** N1629 in `tests/clients/known-readers.test.mjs`, for the list.
