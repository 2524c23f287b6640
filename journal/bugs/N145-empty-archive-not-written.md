# N145: an empty archive is never written (open)

**Found by** a model tester of the last fixes. After the archive's disk is replaced, records stay on the log. N102's fix brought this in, and stays because that bug lost data. The error now says to make the folder, which cures it.

**Cause.** An empty directory cannot be told from a bare mount point.

No fix has been tried.
