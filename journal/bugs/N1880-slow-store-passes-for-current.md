# N1880: with a slow store, a history server said that it was current while 67 s behind

- **Found by:** a model tester of the fixes for stale readers and slow gateways.
- **Showed as:** with writes queued at 1.2 s each, it gave block 7 of 34, `eth_syncing: false`, and 1 of 18 final deposits with `hasMore: false`.
- **Cause:** a block that it saw arrive could be as old as the window of unfinal slots, in case finality had been late. Each such block made it current again.
- **Fix:** every block gets only the usual delay. It cannot tell late finality from slow stores, so it waits.
- **Cost:** while finality, publishing and indexing together are over 10 s late, it refuses questions about the present. That delay was not measured at full load.
- **Test:** `the_next_slot_is_due_a_slot_after_one_that_came_in_time_and_is_overdue_after_an_old_one`, which had demanded the excuse.
