# N940: a voter whose last write of bodies was damaged still counted as proven

- **Found by:** a model reviewer, by reading [the stream](../checking-the-stream-and-keys.md). It was never released.
- **Showed as:** two voters of three acknowledge a frame that the leader lacks. One stays down. The other crashes, and its last write of bodies is damaged. The stream then closed without the frame, and its receipts were lost with no warning.
- **Cause:** a record and its body are synced side by side. So a crash can leave a record with no body, and the disk alone cannot tell that from damage. The voter was proven by Raft's journal, which is another file.
- **Fix:** before each acknowledgement, the voter leaves the item's digest in `/dev/shm`, beside the place of its last write. A start that drops that item counts as suspect in the stream. One that drops only later items is proven, and no longer makes the survey wait 0.5 s. With no such mark, as after a reboot, a torn tail is at best original, so the survey needs an answer to spare.
- **Not chosen:** never counting a torn tail as proven. A plain crash beside a dead voter would then need a vouch. Syncing the record after the body would put two syncs in series.
- **Later:** after a power cut, two holders whose last writes were both damaged, with the third dead, still lost the frame. Now [every voter must answer](../one-rule-for-recovery.md) unless a majority is proven, as for [N771](N771-two-snapshots-pass-as-original.md). `two_holders_whose_last_writes_are_damaged_…` shows that.
- **Cost:** one write of 32 bytes to memory for each acknowledgement.
- **Tests:** `nor_is_one_whose_last_write_of_bodies_is_damaged`, and `a_crash_between_a_records_sync_and_its_bodys_needs_no_other_voter`.
