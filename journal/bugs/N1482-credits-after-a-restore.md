# N1482: after a restore, a running relayer skipped credits that it had paid in the lost slots

- **Found by:** a model tester of the bridge, who lost every disk while the archive was out.
- **Cause:** the relayer's count of messages seen never fell.
- **Fix:** it keeps the hash of the final slot at which it looked, and looks at every message again unless the gateway still shows that.
- **Cost:** two more requests to the gateway each second.
- **Test:** "a relayer pays a credit again if a restore…", in `tests/clients/bridge/outcomes.mjs`.
