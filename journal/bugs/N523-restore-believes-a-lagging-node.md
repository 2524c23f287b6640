# N523: `restore` believed a syncing Ethereum node

- **Found by:** a model tester of assumptions about other systems. A model reviewer of the design found the second cause (B6).
- **Showed:** a backup without the last checkpoint was restored, and a user kept withdrawn ETH on both sides.
- **Cause:** `latest` was taken for the present. Also, a machine that applied a plan compared only the checkpoint's slot.
- **Fix:** `Node::present` refuses a node that syncs or whose head is over 60 s old, and the reads name that block. `Plan::keeps` compares hashes.
- **Test:** "restore believes no node that is behind" and "no machine applies a plan once another history has a checkpoint", in `tests/clients/bridge/cases.mjs`.
- **Cost and limits:** it relies on this machine's clock, and cannot see a lag of under a minute.
- **Without the fix:** with either the check for syncing or that for age taken out, the first test failed because `restore` succeeded. So did the second, with `keeps` comparing only slots.
