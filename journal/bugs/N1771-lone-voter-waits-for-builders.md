# N1771: one voter asked for a vouch while the others served

- **Found by:** the log's storms in CI, in seed 110.
- **Showed as:** a voter had a doubt from when most disks were empty. The others had restarted, cleared a doubt of their own, and gone on. It waited for builders "as they ran before", for good.
- **Cause:** a voter hears of a builder only while that looks for a leader, and there was one.
- **Fix:** it does not wait for builders if the newest log is a serving voter's, and a majority is proven.
- **Test:** that seed of `promises_hold_through_storms_of_faults`. Any change to the log gives it another run, so this has no lasting test.
