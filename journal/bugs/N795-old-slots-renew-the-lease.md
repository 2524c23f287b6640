# N795: true checkpoints of old slots kept the network open

- **Found by:** the model that wrote the new bridge, on reading it again.
- **Showed:** by reading. Three stolen keys could post a true checkpoint every hour, each only one slot further. Builders would take payments for days, and a freeze would void them.
- **Cause:** builders look at when a checkpoint was posted, and attesters vetoed only false ones.
- **Fix:** attesters also veto one whose slot ended over ten minutes and two delays ago. A first attempt counted from the slot's start, and vetoed a true checkpoint of slot 1, whose timestamp is 0.
- **Test:** "attesters drop a true checkpoint of an old slot", in `tests/clients/bridge/vetoes.mjs`.
