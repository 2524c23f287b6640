# N701: a cursor from `latest` gave older logs that no reorg had touched

- **Found by:** a model tester of moves and restarts.
- **Showed:** after a reorg that its gateway no longer held, three earlier payments were credited twice.
- **Cause:** the start fell with the cursor, which on such a gateway goes back to its last final slot.
- **Fix:** the start never moves. The cursor holds the branch on which it began, and a block below its start counts if it is on a later one. Lowering the start to the first such block was rejected: a second reorg during the call would still be skipped. The extra call after a reorg is gone too.
- **Test:** "a cursor from `latest` gives no older block that a reorg left alone…", which failed without it.
- **Cost:** one more byte in such a cursor.
