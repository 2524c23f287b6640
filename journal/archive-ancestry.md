# Archived records are tied to the log by hashes

**The problem.** Once the log had dropped a slot, a voter gave out whichever header the archive held for it. Every reader trusts that header: blocks are checked against it, and a snapshot is chosen by its hash, and names its state and index objects by theirs.
An independent test restored twice from one backup, and copied the first history's archive over the second's. A gateway served the given-up blocks as final, and wiped chain nodes replayed them, although the second archive was whole.
The mender also took a lone archive's foreign record for a whole one, so the log could delete the last true copy.

| Option | Why not, or why |
|---|---|
| Compare two archives on each read | It does nothing for one archive, or if both are overwritten, and cannot say which is right. |
| Check each record against its child | A run of foreign records agrees with itself. |
| Check a record's branch against the histories' forks | The ledger keeps only the current history, and the released ones kept none. Two logs started from the same disks share a branch. |
| Commit hashes of old records in the ledger | Every restore and upgrade would have to build them by the walk below, and the formats would change. |
| **Walk back from the ledger's newest final header** | Chosen. It stores nothing, so it holds for all released data and after any restore. |

Only the last was built. Each header lists its 256 ancestors, so a voter keeps one hash for every 256 slots, in memory, and the last 256 headers that it read for them. A read then costs at most one more header.
Before version 4 of the rules, the listed value fixes a record's parent but not its contents, so such a read takes the child's header too. Without that, the first record after a fork on one branch passes.
If an anchor's record is lost or foreign, any other in the window stands in.

**Mending.** The scrub compares each record with the proved one. It replaces a foreign record only in a slot that this log has archived, and only once that archive has the log's next record. The old bytes are kept.
Otherwise the log may itself be the one that was given up, and it only reports.
The scrub also compares an object's size with its index, which finds appended bytes. `restore` still accepts such a record, since all of it is there.

| Of 56 reads, one run each | Right | Error | `null` | Wrong |
|---|---|---|---|---|
| Two archives, before | 0 | 32 | 5 | 19 |
| Two archives, after | 56 | 0 | 0 | 0 |
| One archive, after, at once | 3 | 53 | 0 | 0 |
| Either, after, with chain nodes wiped 20 s later | 56 | 0 | 0 | 0 |

**Costs.** About 270 lines more, without tests. After each start a voter reads one header in 256, 16 at a time: 49,000 for a year of 2.5 s slots. Older reads wait or fail until it gets there. That was not measured beyond 800 slots.
Records behind 256 missing or foreign ones in a row now give errors, as does a record from before version 4 whose child is missing. [Copies of the anchors](bugs/U33-records-behind-a-gap.md) later mended the first.

**What it cannot catch.**
- A log that is itself on a given-up history. The check at its start has that job.
- An object forged with a fresh checksum. No hash covers the roots stored beside a header, and before version 4 none that a header lists covers the lists of its ancestors.
- With a lone archive and no node's copy, an overwritten record is lost (K4). Reads of it fail.
