# N1863: a test of a forked log left a witness running

- **Found by:** CI, in one run of six, while the host withheld a quarter of all cores.
- **Showed as:** in `an_old_log_that_forked_while_its_archive_was_away_stops_and_changes_nothing`, the vouch failed, since the voters waited for "a frame which builder-0 saw chosen".
- **Cause:** the test kept its first builder for its records. If that reached the restored voters in time, it told them of later frames, and they rightly waited.
- **Fix:** the test stops that builder first. Its assertions are the same. With 30 copies at once on four cores, 27 of 30 runs failed before, and none of 30 after.
