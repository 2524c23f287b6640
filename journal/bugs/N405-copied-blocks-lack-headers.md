# N405: a replaced chain node copied blocks without their headers

Closed for a network with [two archives](../two-archives.md).

**Found by** a model tester of the operator's tools, who replaced each chain node's disk in turn, as the manual says.

**How it showed.** With an archive, a lost record that the log no longer had was never written again: "no node that answers has a copy".
With none, after the log's disks were lost, `restore` needed `--force`, and 39 records could not be read. Their blocks were on the disks.

**Cause.** A copy (`transfer/history.rs`) checked each block against its slot's header, and stored only the block. Voters and `restore` need the header too,
and under rules 3 it cannot be guessed.

**Fix.** The copy stores the header and the verified roots beside the blocks. They are those that the log gives as final, which blocks, witnesses and leaves are checked against.
No source is asked for them, so a source may be an earlier release's store. No format changes.

**Cost.** One more file and two more syncs for each copied slot. Not measured.

**Test.** `headers_outlive_the_loss_of_every_disk_that_they_were_written_to`, in `crates/chain/tests/node/headers.rs`. Its first sources have no headers. It fails without the fix.
With it, the tester's scripts find the lost record written again in about a second, and all 3,384 final answers the same after a restore.

**Left.** In these cases a lost record still needs the archive's backup, as in [N298](N298-archived-records-probed-once.md). No fix was tried.

- A copy takes neither blocks nor headers of the slots whose index is archived, and a node that has other shards stores none of the blocks that it copies.
- Voters cannot mend a slot that chain nodes stored under 0.2.0, or copied before this fix. Those have no header. `restore` can make the former's.
