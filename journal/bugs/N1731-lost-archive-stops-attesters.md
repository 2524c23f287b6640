# N1731: after a lone archive was replaced, attesters with followers signed no more

- **Found by:** a model tester of the bridge's fixes. No release had it.
- **Cause:** such an attester waited for every record since the last payable checkpoint, and the new archive gets only those that nodes still hold.
- **Fix:** it passes a gap once the archive has a later snapshot of each shard, and the records that a restore from those needs. It signs no slot between the gap and the snapshots.
- **Failed first:** passing a gap if the archive also lacked the last record that the attester had reached. Nodes still held the earliest records, so the gap was in the middle. A restore could then have reached the old checkpoint, and not a new one. The second try looked for snapshots only if `later_than` showed a later record, which it does not across a long gap.
- **Cost:** checkpoints wait for those snapshots. An attester that is ahead of the archive also lists a shard's snapshots.
- **Test:** "an attester with a follower passes a gap in the archive once every shard has a snapshot after it", in `tests/clients/bridge/unarchived.mjs`.
