# N1423: a feed of receipts began before its `fromBlock`

- **Found by:** model testers of outcomes, and of payments and history (N1461).
- **Showed as:** a tracker that resumed on a follower a few blocks behind got earlier payments again.
- **Cause:** a cursor begins no later than the node's open slot. Feeds of logs then checked each block's number, and those of receipts did not.
- **Fix:** `Watch::covers` decides it for every kind of feed.
- **Cost:** none.
- **Test:** "a feed from a block that is yet to come gives no earlier receipt" in `tests/clients/receipt-feeds.test.mjs`.
