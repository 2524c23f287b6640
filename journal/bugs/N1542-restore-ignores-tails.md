# N1542: `restore` called a voter without the tail "not behind"

- **Found by:** a model tester of the log, on 0.6.0.
- **Showed:** one disk was gone, and another had a bad sector. `restore` advised starting the third and vouching, which lost up to 153 receipts that the damaged disk had whole.
- **Cause:** it compared only sealed slots.
- **Fix:** a log goes on only if a voter that can start has the furthest place of any disk of that history, tails included. The place comes from the ledger that each inventory already has, so no format changed.
- **Cost:** none.
- **Tests:** `nor_if_only_a_disk_that_cannot_start_has_the_newest_receipts`.
