# N1721: a drill's publisher could claim a bucket that 0.6.0 wrote

- **Found by:** a model tester of the fix for [N1645](N1645-drill-replaces-exports.md).
- **Showed as:** a drill rehearsed the upgrade with the real `--to`. It moved 99 true exports aside, and then the real network's publisher was refused.
- **Cause:** a bucket with no owner went to whoever came first.
- **Fix:** such a bucket is claimed only if nothing must be set aside. Otherwise the operator says so, by writing `{}` as its owner.
- **Cost:** that step, if a network is restored before any upgraded publisher has run.
- **Test:** `a_bucket_follows_its_archives_move_but_not_a_restored_copy`.
