# N1172: log disks that filled suddenly stopped seals again

- **Found by:** a model tester, who repeated the case of [N67](N67-sudden-full-disks.md). It was never released.
- **Showed:** two of three disks went from plenty to 100 MiB free. There was no seal until they had room, and 225 receipts stayed unfinal. Nothing was lost.
- **Cause:** the leader had proposed a frame before it heard of that, and [no leader drops a frame](../shares.md). The others took a needed body only with 128 MiB free, so Raft was stuck behind it. The simulation's reserve was 1 byte, and half of that is 0, so its test could not fail.
- **Fix:** a needed body may use all but 16 MiB. The leader refuses new frames once it has heard, so only those in flight use the reserve. That moves the limit: with less room, the log still waits.
- **Test:** `the_log_goes_on_committing_though_most_disks_fill_under_frames_in_flight`. The simulation now has the real reserve, and a nearly full disk has 100 MiB.
