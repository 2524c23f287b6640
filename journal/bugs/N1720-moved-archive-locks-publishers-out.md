# N1720: moving the archive locked publishers out of their bucket

- **Found by:** a model tester of the fix for [N1645](N1645-drill-replaces-exports.md). It was never released.
- **Showed as:** after the manual's steps for moving a lone archive, a restarted publisher said that the bucket was a copy's.
- **Cause:** the owner was the history's id and the archives. Any full stop begins a history, and a move takes one, so it changed both.
- **Fix:** the owner has the slot of the last restore instead, and a running publisher renews it after one.
- **Test:** `a_bucket_follows_its_archives_move_but_not_a_restored_copy`.
