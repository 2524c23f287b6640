# N298: a lost or cut archived record went unnoticed until its copies had expired

Closed for a network with [two archives](../two-archives.md).

**Found by** a model tester of operations. It deleted one archived record while the voters ran, and replaced the chain machines a minute later.
A final receipt then failed for good. A record cut to 0 bytes was not noticed even after a restart.

**Cause.** [N8's fix](N8-archive-lacks-archived-records.md) probed each slot once in a process, and only with `HEAD`. The log deleted its copies on a check of any age.

**Fix.**

- Each voter sweeps the last 256, 4,096 and 65,536 slots without end, in about 32 s, 9 minutes and 35 minutes. A probe reads a record of up to 256 KiB whole,
  and of a larger one the checksummed index and the last byte.
- A damaged record is set aside and written again, once a copy is in hand.
- A log node deletes a segment only if its records were read back whole in the last 30 s, or it has just had each read again.

**Limits.** Chain nodes let old blocks go by size, whatever the archive has. A record that is lost less than one sweep before the last copy goes, or later, needs the archive's own backup (`known_n298_…`).
So does a large record whose bytes change after the log has deleted its copies.

**Tests.** Both in `crates/log/tests/cluster/mending.rs`, and `every_slot_in_reach_is_probed_again_and_again_while_new_ones_come`.
`with_a_lasting_doubt` relied on a deleted record staying so, and now also deletes the chain node's header. Both of the first fail without the fix. The tester's scripts now get the final receipt, and find cut records written again.

**Cost.** Up to 50 probes of three reads each a second from every voter, for as long as it runs: at most 12.5 MiB/s. On an idle cluster of 64 chains that took up to 2% of a core for each voter, in two runs of a debug build. A log node whose segments take over 30 s to fill has their records read once more.
It keeps a segment that has a record which is lost for good.

## Why the rest stays

What can be done depends on when the archive loses the record.

| The loss comes | Today | Can it be closed? |
|---|---|---|
| Before the log's last read-back | Mended | It is. |
| Later, but over one sweep before the chain nodes drop their blocks | Mended, unless it is a change inside a record of over 256 KiB | Yes, by reading such records whole. See the attempt below. |
| In that last sweep | May be lost | Only up to the last read. |
| After the last copy has gone | Lost | No. `known_n298_…` shows this case. |

**No design that deletes its copies closes the last two.** A node must decide to delete on what it has read so far. Take two runs that are the same up to its last read, in one of which the record then vanishes.
The node deletes in both, and a hash cannot give the bytes back. A read just before the deletion only moves that moment by one sweep at most, as a larger `blocks_mib` does, and the record then has one copy for ever.
Only a second lasting copy helps, which is the archive's backup.

**Tried, and not kept: probes that read every record whole.** Three voters had some 55 archived records of 1 MiB, and one bit was flipped in the middle of one. It was mended within 10 s, and not with today's probes.
But each idle voter read 23 MiB/s, not 0.13 (one run of each). That grows with the records: at 40,000 tx/s each has about 44 MB, and there are up to 50 probes a second. On a [slow store](N14-slow-archive.md) they would crowd out the read-backs that let the log go on.
A fixed budget would not do either, since it must exceed the rate at which records are written to cover them all.

**Not tried.** One more whole read of each record, just before chain nodes drop it. That would close the second row for one more read of the archive, but their pruning would then wait for the archive, and their disks would have no bound.
