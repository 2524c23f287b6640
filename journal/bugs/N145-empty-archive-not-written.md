# N145: an empty archive was never written

Closed by [archive ids](../archive-ids.md), which replace the fix below: a new directory gets `flotilla archive init`.

**Found by** a model tester of the last fixes. After the archive's disk is replaced, records stay on the log. N102's fix brought this in, and stays because that bug lost data. The error now says to make the folder, which cures it.

**Cause.** An empty directory cannot be told from a bare mount point.

**Fix.** A node makes the folder if the directory is proved to be no bare mount point. Either the kernel's table has a whole file system mounted on it, or it is the very inode in which this process saw the folder.

**Not chosen.** Comparing its device with its parent's: in a container, a host's bare mount point looks mounted too.

**Left.** A new, empty directory that is not itself a mount still looks like a bare one, and the error says to make the folder.

**Tests.** `an_archive_that_is_emptied_is_written_again`, `an_empty_directory_gets_the_folder_only_once_a_file_system_is_mounted_on_it` and `a_directory_that_a_mount_has_left_bare_is_not_written`. **Cost.** None.
