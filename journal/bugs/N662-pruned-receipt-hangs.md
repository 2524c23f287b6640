# N662: a command hung on a node that prunes only receipts

- **Found by:** a model tester of the bridge.
- **Showed:** it waited for ever, and never reached N644's fix.
- **Cause:** any transaction that the node could find counted as pending.
- **Fix:** only one with no block does.
- **Test:** the last part of "though the node has pruned its receipt".
- **Cost:** none.
- **Without the fix:** with any transaction that is found counted as pending, the test hung until it was stopped, over three minutes later. With the fix it took 9 s.
