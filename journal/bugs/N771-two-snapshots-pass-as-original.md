# N771: two voters from snapshots can lose receipts unnoticed

- **Found by:** the model that wrote [the check of old disks](../witnesses.md), as its price.
- **Showed:** three voters of five had the newest entries. One stayed dead, and two rebooted with snapshots of their volumes. With no client left, the log served.
- **Cause:** a snapshot passes as original, and four voters of five then count as intact. 0.5.0 waited for the fifth, even after a plain power cut.
- **Narrowed:** any snapshot from the voter's last run used to pass, however old. Now the leader tells every voter, once a second, which committed entry each has synced. A disk that lacks its entry is suspect, and two such make every node answer. That costs each voter one small sync a second.
- **Fix:** without a proven majority, [every voter must answer](../one-rule-for-recovery.md). That also fixes N940, where the two disks had damaged last writes.
- **Cost:** a power cut that a voter does not survive needs a vouch.
- **Tests:** `so_they_do_if_two_are_snapshots_…`, `two_holders_whose_last_writes_are_damaged_…`, and the simulator's `Casualties`.

## Why the log cannot also resume unattended

Call the voters A to E. D, E and one holder of each shard share a zone.

1. All lose power at time t. A and the other holders stay dead. The log must resume with no operator.
2. Only that zone loses power at t, and B and C are snapshotted then. The rest go on and make slots final, as they must through the loss of a zone. Then they lose power. The same nodes stay dead, and B and C start from their snapshots.

Every node that answers has the same disk in both, and the length of an outage shows nothing. So what resumes in the first resumes in the second. Nothing that is synced after t can help, since it is on a dead disk or a disk that went back.

| Rule | Why not |
|---|---|
| Final only once four voters have synced it | Finality stops while two voters are down. |
| Or once every holder of some shard has | It stops while a zone is down, which is the very case. |
| Wait for the archive unless some shard has all its holders | It would save the archived slots when the archive is down too. But a power cut that also takes the archive would need an operator. One that answers is already compared. |
| Wait if B's log shows finality that no other node saw | It catches snapshots from after t, but not at t. It also refuses a plain power cut that follows a zone's. |
