# N109: `--alloc` could take an account's first listing

**Found by** a model tester of the operator's tools, with one address in lower case and again with its checksum. Storage keys `0x1` and `0x01` did the same.

**Cause.** The file went through a map that is sorted by spelling. The tests' build has another map, which keeps the order. **Fix.** Keys are parsed as they are read, so the last one wins.

**Test.** `the_last_listing_wins_however_it_is_spelt`.
