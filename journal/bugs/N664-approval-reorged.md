# N664: a dropped approval left its deposit stuck

- **Found by:** a model tester of the bridge.
- **Showed:** the saved deposit waited behind a gap in nonces, in every rerun.
- **Cause:** a saved deposit skipped the approval.
- **Fix:** a rerun approves again if the deposit is behind a gap.
- **Test:** "though its token's approval was undone", which failed without it.
- **Cost:** one more request for a token's deposit.
