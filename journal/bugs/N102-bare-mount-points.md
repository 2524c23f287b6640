# N102: machines without the mount confirmed each other's records

Closed by [archive ids](../archive-ids.md), which replace the fix below.

**Found by** a model tester of the operator's tools. Records that counted as archived were only under two mount points.

**Cause.** Any reader that had the record proved a shared archive, also one that had written its own copy at an earlier turn. The fix for N68 had opened the same way for chain nodes' objects.

**Fix.** The writer leaves a file with a random name, which the reader must see before and after it reads, and removes. Nodes on one machine share even a bare mount point, so nothing is written without the network's folder once a record is archived.

A directory under a mount point that `/etc/fstab` lists, and that is not mounted, is neither read nor written. That covers a new log, and `restore`. Each use of the directory reads that file.
A marker file in the archive was rejected: whoever makes it can lack the mount too, and setups that follow 0.2.0's manual have none.

**Left.** A log on one machine whose mount is not in `/etc/fstab` and is missing before its first record is archived, or whose mount point has that folder from an earlier release.
Nothing on the machine tells that from a plain directory. Once the mount is there, voters now [make the folder](N145-empty-archive-not-written.md) and write again what any node still has.
`known_n102_a_new_log_on_one_machine_archives_nothing_under_a_bare_mount_point` shows it.

**Tests.** `nodes_that_each_have_a_copy_under_a_bare_mount_point_do_not_confirm_one_another` and `a_mount_point_that_fstab_lists_is_neither_read_nor_written_while_it_is_bare`. Each write to a directory makes and removes one empty file.

A model tester of the fixes listed the mount through a symbolic link, which the check missed. Resolving only entries whose last name is in the path still missed a link with another name, as a second tester showed.
Now the links in every entry are followed, except into a mount that the archive's path does not pass through, since that may hang. Both cases have tests that failed without their fix, and the second tester's script now passes.
The cost is a `readlink` for each part of each entry, at each use of the directory.
