# N1151: a restore could not have listed a bucket that was a few years old

- **Found by:** reading, for N1000. No such bucket was made.
- **Cause:** the listing was one call with a limit of an hour, which held every object's description and took a page after another. A year is 12,600 pages, so at 100 ms each it fails in the third year. The deciding run listed three times, and every other machine once or twice, mostly to learn the newest slot.
- **Fix:** slots are listed in ranges of a page, up to 64 at once, each with its own limit. The newest is found by doubling and halving.
- **Test:** `crates/restore/tests/listing.rs`, on SeaweedFS and in simulated time.

| Slots | Round trips before, for either | To list them | To find the newest |
|---|---|---|---|
| 6,000 | 6 | 3 | 5 |
| 60,000 | 60 | 6 | 14 |
