# N296 and N297: `restore` gave up final records that a damaged chain disk had whole

**Found by** a model tester of the operator's tools. With the log's disks lost, no archive, and 4 KiB zeroed in the last chain disk's database, `restore` went back from slot 138 to 30 and 32 sealed slots, with no `LOST:` (N296).
One flipped bit in the database's manifest made the disk unusable even with `--force` (N297).

**Cause.** The database cuts its journal at damage and says nothing, so the store's head went back. `restore` believed the head about what was final. Only a head that *failed* to open got the better rule, and only some failures counted as damage.

**Fix.** That rule now holds for every chain disk, and for its leftovers: a slot was final if its header has roots and `FINALITY_DEPTH` descendants. The newest such slot is a claim of its own, so a gap before it needs `--force`.
Every error of the database counts as damage, except a lock's and the disk's own.

**Tests.** `final_slots_stay_final_though_a_stores_head_has_silently_gone_back` and `the_blocks_beside_a_corrupt_database_are_used`. Both failed without the fix.

**Cost.** `restore` reads five headers for each slot past a head.

**Left.** A model tester of the fix found 17 of 355 damages that `--force` still refused. Missing and empty files of the database now count as damage, with no test of their own. A flipped version in `store/prunings`, which no checksum covers, was taken for another release's. It now counts as damage if the store's head has a known version (`a_flipped_version_in_a_stores_count_is_damage`).
