# N1645: a restore drill's publisher replaced the real network's exports

- **Found by:** a model tester of the operator's tools.
- **Showed as:** a copy was restored from an older copy of the archive, and its publisher kept the real `--to`. It deleted 81 exports, and auditors called 29 slots of the drill valid.
- **Cause:** a restored copy has the same genesis and keys as the restored network, and the bucket named no owner.
- **Fix:** publishers write the slot of the log's last restore and the hashes of the archives' URLs to `exports/owner.json`. One that shares neither waits.
- **Not chosen:** refusing while the bucket still grows, which needs a timer and fails while the real publishers are down.
- **Second fix,** for a drill whose archive has the same URL on other machines: the owner also lists its publishers' directories, by inode and birth time. After a restore, any other publisher sets nothing aside unless the operator says so. Test: `after_a_restore_only_an_earlier_publisher_with_an_earlier_archive_inherits_a_store`.
- **Left:** a drill that also runs its publisher on a block-level clone of a real one's disk. The exports that it displaces are then in `given-up/`.
- **Cost:** after a restore from an archive at a new URL, the operator must write `{}` to that object.
- **Test:** `a_bucket_follows_its_archives_move_but_not_a_restored_copy`.
