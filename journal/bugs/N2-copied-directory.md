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
