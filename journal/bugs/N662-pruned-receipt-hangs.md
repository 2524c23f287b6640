# N662: a command hung on a node that prunes only receipts

- **Found by:** a model tester of the bridge.
- **Showed:** it waited for ever, and never reached N644's fix.
- **Cause:** any transaction that the node could find counted as pending.
- **Fix:** only one with no block does.
- **Test:** the last part of "though the node has pruned its receipt", which was not run alone without the fix.
- **Cost:** none.
