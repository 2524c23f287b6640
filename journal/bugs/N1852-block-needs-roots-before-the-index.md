# N1852: tests waited for a block whose `stateRoot` is from before the index

- **Found by:** repeated runs of `known-operators.test.mjs` on overloaded cores. V5's test hung in one of two.
- **Cause:** the tests'. They begin an index late, and polled `eth_getBlockByNumber` for its second to fourth block. A block's `stateRoot` is that of the newest slot that was verified at its seal. If verifiers lagged by 400 ms, that was before the index, and the history server rightly named the block that it lacked.
- **Fix:** they poll `flotilla_getSlot`, which needs only that slot. With the set-up alone, the old wait hung in at least 7 of 84 tries, and the new one in none of 70.
