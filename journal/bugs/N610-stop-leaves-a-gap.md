# N610: a stop can leave a gap in the archive (open)

**Found by** a model that reviewed loosened tests. The test of revoked keys had first gained `--force`, and then a wait until all was archived.

**Cause.** Log nodes archive different slots side by side. A stop can come after slot n + 1 is written and before n is. While the log's disks last, nothing is lost. Without them, `restore` must give up n + 1, and rightly asks first.

**Not fixed.** Publishing records in order would end it, but would bound archiving by the store's round trip. The test has its plain stop again, and passes `--force` only if the archive's listing has a gap. It has no expected failure, since no stop is known to leave the gap every time.
