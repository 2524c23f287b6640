# N1650: attesters signed a history that lacked the portal's last checkpoint

- **Found by:** a model tester of the operator's tools.
- **Showed as:** the operator went back to copies, and the attesters started afresh. A withdrawal that had been claimed was made again under another number. A deposit of 5.01 ETH paid out 10.
- **Cause:** only `restore` asked whether a history has the last checkpoint. Attesters saw that it did not, set a gauge, and signed on.
- **Fix:** an attester signs, and confirms a waiting checkpoint, only if its history has the record of the checkpoint before.
- **Not chosen:** comparing the whole checkpoint. A forged one with a true record would then end all checkpoints, and the portal would freeze on its false roots.
- **Cost:** one read of its own history for each signature. Such a network's portal freezes a week later, unless its history is put back.
- **Test:** "no attester signs or confirms a history that lacks the last checkpoint's record", in `tests/clients/bridge/other-history.mjs`.
