# N1646: with one of two archives down, a shard with no snapshot was never rebuilt

- **Found by:** a model tester of the operator's tools.
- **Showed:** its holders got new disks, and nothing became final until the archive was back.
- **Cause:** it takes every archive to say that a folder is empty, and that failure ended each try before it came to the parent's snapshots or genesis.
- **Fix:** a listing that keeps failing is passed over. Genesis is then used only if the first record can be read.
- **Not chosen:** going on at the first failure. A short outage would then cost a replay of the whole history.
- **Cost:** such a rebuild begins after 24 s.
- **Test:** `a_shard_with_no_snapshot_is_rebuilt_while_one_of_two_archives_is_away`.
