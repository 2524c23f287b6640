# N645: a cursor from `latest` skipped a new branch's lower blocks

- **Found by:** a model tester of clients' records.
- **Showed:** a watcher began at slot 8, and a reorg reopened slot 6. A later payment became final in block 6, and the cursor never gave it.
- **Cause:** the tag became a fixed number at the first call.
- **Fix:** the start falls with the cursor as it steps back. Dropping the start altogether would give removals of logs that the client never had. A gateway that did not see the reorg goes back to the last final slot that the cursor knows, so it may give a few blocks from before the fork, once each, which became [N701](N701-latest-cursor-gives-older-logs.md).
- **Test:** "a cursor from `latest` follows a reorg that goes below its start", which failed without it.
- **Cost:** one more call after such a reorg.
