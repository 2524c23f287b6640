# N2: a copied directory wrote into its original's archive

**What was left is closed, if the original has a final slot of its own,** by [named histories](../histories.md).

**Found by** model testers of restore and of the manual. After `cp -a net copy; flotilla up --dir copy`, the copy's records went into `net/archive`, and the
advised `restore` made its payments final in the original. A moved directory lost its history.

**Cause.** `up` stored `DIR/archive` as an absolute URL.

**Fix.** The config says `./archive`, which `ClusterDir` resolves for every command. An older config is recognised by `cluster.json`, which says where the directory last ran:
if the URL is that place's `archive`, it is the directory's own, and `up` rewrites it. An archive outside the directory cannot go along, so `up` refuses while the place
where it last ran, or the directory around the archive, still holds the same network with the same archive.

**Rejected.** Taking `DIR/archive` whenever it exists. An operator who has moved the archive to a mount may have left a stale one there.

**Left.** A copy on another machine that shares an S3 archive cannot be told from a move.

**Tests.** `a_copied_or_moved_directory_stands_alone_even_if_it_named_its_archive_in_full`, `a_copy_is_refused_while_it_would_share_an_archive_outside_it`. No cost in speed.

## A copy on the same branch (closed)

A copy that ran on from the same disks has the original's branch and archive id. If its archive ended before the original's archived slot, the original took it for its own, filled the gap and replaced the copy's records.

**Fix.** The start accepted an archive unless something showed it foreign. Now the log writes only once hashes lead from one of its headers to each archive's newest record, through either archive or the chain nodes (`log/src/server/ownership.rs`).
A foreign end stops the log. With no proof either way it serves, keeps its records on its own disks, and says what to do. It must serve first, because chain nodes give headers only then.

**Rejected, on paper.** An owner's mark in the archive: the released data has none, and a move looks like a copy. Deleting the ledger's list of branches: it stops a given-up history before that serves, however long the gap.

**Tests.** `a_log_stops_at_a_shorter_history_on_its_own_branch` was the expected failure. `a_log_serves_but_writes_to_no_archive_whose_end_no_hashes_reach` is new.

**Cost.** A lone archive that is put back from a backup older than every chain node's headers now needs the operator. Its records could not be read before either.

## A mount that is swapped while the log runs

The proof ran only at a start. A running log whose mount became its copy's archive added its own records there, filled the gap, and then replaced the copy's records as damaged, keeping their bytes aside.

The same proof now runs on the writing node before each record is archived or mended. It runs again before a record counts as archived, so one that slipped in during a swap does not make the archive pass. That is two more header reads a slot in each archive. `status` reports a failure of it.
