# N133: one failure slows the archive's mending (open)

**Found by** a model tester of restore's fixes. After a chain node's restart, each missing record takes 4 s and fails.

**Cause.** A record needs its child's hash, and the one that failed is tried again only after the last.

No fix has been tried.
