# N674: `restore` trusted a pause that a reorg could undo

- **Found by:** a model tester of the bridge, by reading.
- **Showed:** with attesters silent, `restore --force` gave up final slots as soon as Ethereum's newest block had the pause. A reorg would make the old history's signatures valid again, so money could be withdrawn twice.
- **Cause:** only the manual asked the operator to wait for finality.
- **Fix:** the finalized block must show the same pause or freeze, in the same round.
- **Test:** "restore gives up no slot that attesters may have signed, unless the portal is paused", which failed without it.
- **Cost:** such a restore waits about 15 minutes, and for as long as finality stalls. One in which all five attesters answer does not wait.
