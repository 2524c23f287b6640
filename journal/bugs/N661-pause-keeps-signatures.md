# N661: after a reorg, a pause left signatures valid

- **Found by:** a model tester of the bridge.
- **Showed:** signatures from before a pause paid a withdrawal that a restore had given up.
- **Cause:** a checkpoint and a pause each added 1 to the round. A reorg dropped the checkpoint, and the pause took its round.
- **Fix:** a pause adds 2^64. A portal of 0.4.0 keeps the fault. Signing only once the last checkpoint is payable would cover that one too, and is not built.
- **Test:** `test_aPauseVoidsSignaturesThatFollowedACheckpointWhichAReorgDropped`, which failed without it.
- **Cost:** none.
