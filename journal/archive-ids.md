# An archive has an id

**Problem.** A bare mount point looks like an empty archive. Nodes told them apart by `/etc/fstab`, the kernel's table of mounts, remembered inodes and a token file for each write.
[N102](bugs/N102-bare-mount-points.md), [N244](bugs/N244-mount-goes-during-a-write.md) and [N145](bugs/N145-empty-archive-not-written.md) each left a case open. In two of them final records went under a mount point and left the log.

**Chosen.** The operator's commands write a random `id` into the archive and into its URL in the config. Nodes only compare.
A call to a directory reads the id through the handle that it then works from, so no swap can come between the check and the write. On S3 each write, listing and absence checks it.
A log node also deletes no segment unless some log node has just seen every id. Without that check the three tests of a swap fail: slots that were archived before the swap still left the log.

| Option | Why not |
|---|---|
| Nodes make a missing id | A node can lack the mount. That is why N102 rejected a marker. |
| `init` writes the config's id, so a replaced disk needs no restart | Run on a machine that lacks the mount, it makes a second place with the right id. A fresh id means that the mount's return stops archiving loudly. |
| A config with no id uses any directory that has the network's folder | That is N244. So a planned cluster's upgrade takes one command. |
| The id in a key of its own | In the URL it goes along when the URL is passed to `plan` on another machine, and old configs parse as they are. |

**Wrong guess.** A new voter first stopped if it lacked the id, as it does for a missing directory. One machine without its mount then never joined a new network. It now waits, and another voter's check serves.

**Costs.**

- Each call to a directory opens and reads one more small file. Each S3 write has one more `GET`. Neither was timed.
- Replacing an archive takes a restart of the log's nodes in turn.
- If the mount is missing at `init`, records go under the mount point until it comes. They are not lost, but must be copied over.
- Tokens refused a directory that was copied, id and all, to each machine's own disk. Dropping them was a mistake, and [they are back](bugs/U8-copies-pass-as-shared.md).
- The table of mounts showed within a second that a hung mount had been replaced. Now a node allows more threads while all are stuck, ever more slowly. After an hour's hang the next comes within about three minutes. After six hours it takes a restart.

**Size.** With [two archives](two-archives.md) and [the S3 faults](s3-faults.md), source files gained 2,519 lines and lost 1,482, moved code included. Of those, `mount.rs` and `volume.rs` had 462.
