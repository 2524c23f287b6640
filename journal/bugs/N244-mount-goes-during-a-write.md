# N244: a write whose mount went made the archive's folder in the bare mount point

Closed by [archive ids](../archive-ids.md).

**Found by** a model tester of the gateway, with the log on one machine. A `file://` archive's mount was detached just as a record was written. Hundreds of final records then went into the bare
mount point and left the log. With the mount back they were hidden.

**Cause.** The node checked the mount, and then wrote by path. `object_store` makes missing parents, so the write made the network's folder, and from then on every check passed. Tokens and chain nodes' objects
had the same gap, and so did the check itself, which makes the folder again in an emptied directory.

**Fix.** Every write opens the network's folder, fails if it is missing, and takes each further step from that handle. A mount that goes meanwhile takes the write with it, and the read back fails.
The check likewise makes the folder only in the directory that it has identified. Only a network's first records and `restore` make it without that.

**Rejected.** A second check after the write would find the folder that the write had made. Refusing a directory whose device has changed would refuse every remount.

**Test.** `a_write_whose_mount_goes_after_the_check_…`.

**Cost.** None known. A folder that 0.2.0 left in a bare mount point is still taken for the archive, unless [`/etc/fstab` lists the mount](N102-bare-mount-points.md). `known_n244_…` shows it.
