# Telling a power cut from a backup

## The problem

[Every start was suspect](log-old-disks.md), and that failed both ways. One dead machine forced a blind `vouch` after a power cut
(U32), and a crashed voter could not rejoin a bare majority (K22, N577). Yet voters and chain nodes from backups lost 10 of 10 final
payments with no vouch (N505), because the only witnesses had gone back with them. Asking fewer nodes worsens the second, and asking
more worsens the first. An earlier proposal to excuse a silent twin forked final history. So the voters needed to know which case they are in.

## What can show that a disk is old

| Sign | Sees | Misses | Verdict |
|---|---|---|---|
| Inode and birth time of a file | A new copy | `cp` over the old files, which keeps both | Not built. |
| **Inode and change time of a file that never changes** | Any copy or overwrite of it | `rsync -a`, which skips it and replaces the journal | Built, with the next. |
| **A later change time that differs from the file's modification time** | `rsync -a`, with or without `--inplace`, and `cp -p` | Snapshots of the volume. A plain `cp` over the journal alone | Built. It is read before any write, even by `restore`. |
| The kernel's boot id | That the machine did not reboot | A volume that was rolled back with no reboot | Not built. |
| **The last synced place, on a tmpfs** | Every rollback, exactly | Everything after a reboot | Built. One `pwrite` of 32 bytes for each synced record of Raft's journal. |
| **Peers' stored incarnations** | Any disk from before the voter's last start | Snapshots of the last run | Built. N613 needed them stored anyway. |
| **Peers' tallies of what each has synced** | Any snapshot that is a second older than those peers' disks | One from after they stopped | Built later, for [N771](bugs/N771-two-snapshots-pass-as-original.md). |
| A builder that kept running | Frames that it saw committed | Entries that the silent voter applied and nobody else heard of | Not built. That voter's ledger would later be overwritten. |

A false alarm, as after `chown -R`, costs only that every node must answer once.

## The rule, and why it is safe

Let q be a majority of n voters. Every commit and every winning vote is on q disks, so any q voters that have forgotten nothing know of it.

- **q proven voters** are such a set, whatever happened to the others.
- **q + 1 voters, of which q are not suspect,** contain one if the only old disks are suspect ones, or if just one disk is old. With all n answering the same count applies.

`voters_that_count_as_intact_…` checks every mix for 3 to 5 voters. Each starting voter takes the highest vote and newest entry of those that answer, bars the silent
ones, and waits out a lease, as before. Bars and incarnations were in memory, and relied on a majority that kept running. They are now synced before the answer.

Three details keep the evidence true across repeated starts:

- A start that cannot confirm its notes drops them first. Otherwise its own writes would carry an old journal past the place in memory, or its new incarnation would hide the missed one.
- A disk is adopted only once the voter is sure, and any branch that a vouch calls for is in its ledger.
- Voters that all start do not pass floors on, or they would hold each other to an entry that only the dead one had.

With intact voters, other witnesses are a second defence, so one holder of each shard is enough, and a silent archive is passed over. Nothing is written to it before it has been compared.
Otherwise whoever set the voters back may have set back any other disk, so every role must answer. That is simpler than stamping every role's
directory, and a cluster that was copied whole still starts. [The manual](../docs/design/log.md#old-disks) has the table of what is tolerated. None of this depends on where bodies are stored.

## What was given up, and what was refused

- **Two old disks, one of them a snapshot, beside a dead voter** used to wait, and can now lose what no answering node has seen. So can snapshots of all voters and of one holder while its twin and every other role are down. Both look exactly like the power cuts that must resume.
- **Two original disks of three were proposed as enough.** In a power cut one voter is normally a few milliseconds behind. If the other has a snapshot, those receipts are on the dead voter alone, and no bookmark is that recent. So three voters still need all three after a reboot.

## Bookmarks

A sync before each receipt would cover every one, and slow every send. Nodes swap bookmarks with the leader twice a second instead, sharing 16 calls a second for each role, and tell all voters
while there is no leader. A role of over eight nodes therefore has staler bookmarks on each, though not in all. The leader's answer replaces the bookmark, so one from before a second genesis heals.

## Do the tests see such bugs?

Each row plants one in the log's simulation (measured).

| Planted bug | Seeds that failed |
|---|---|
| A bare majority of originals is enough | 6 of 6 |
| The place in memory is not compared | 6 of 6 |
| A missed start is not held against a disk | 6 of 6 |
| Incarnations are not read back | 8 of 8 |
| A restarted voter votes at once | 5 of 40 |
| A late bookmark is ignored | 4 of 4 |

One wrong guess: a lone voter that was proven first skipped the check altogether, and so never heard of a chain node that was ahead. Two existing tests caught that.

## What a kill does not show

A killed process leaves `/dev/shm` alone, so a test that only kills voters exercises proof, and not originals. `Machines::cut_power`, `tests/hosts` and both simulators remove that memory.
