# N134: `restore` cannot use slots that chain nodes stored under 0.2.0 (open)

**Found by** a model tester of restore's fixes. Final slots that only those disks have are given up, with a `LOST:` line.

**Cause.** Those stores have no record headers.

No fix has been tried.
