# N1645: a restore drill's publisher replaced the real network's exports

- **Found by:** a model tester of the operator's tools.
- **Showed as:** a copy was restored from an older copy of the archive, and its publisher kept the real `--to`. It deleted 81 exports, and auditors called 29 slots of the drill valid.
- **Cause:** a restored copy has the same genesis and keys as the restored network, and the bucket named no owner.
- **Fix:** publishers write the slot of the log's last restore and the hashes of the archives' URLs to `exports/owner.json`. One that shares neither waits.
- **Not chosen:** refusing while the bucket still grows, which needs a timer and fails while the real publishers are down.
- **Left:** a drill whose archive has the same URL on other machines still passes for the network. The exports that it displaces are then in `given-up/`.
- **Cost:** after a restore from an archive at a new URL, the operator must write `{}` to that object.
- **Test:** `a_bucket_follows_its_archives_move_but_not_a_restored_copy`.
