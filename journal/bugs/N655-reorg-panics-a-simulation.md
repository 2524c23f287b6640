# N655: a reorg could panic a simulation

- **Found by:** a model tester of calls and smart accounts.
- **Showed:** with a fee recipient, `eth_simulateV1` gave -32603 twice in 45 reorgs.
- **Cause:** committing a call read the recipient's account again, and expected it, though the snapshot could have gone.
- **Fix:** it is read once, and a miss starts the call again. Traces share that code.
- **Test:** `a_commit_misses_a_fee_recipient_that_has_left_memory`.
- **Cost:** none.
- **Without the fix:** with the old commit, the test panicked at "the machine found the coinbase".
