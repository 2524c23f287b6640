# N1352, N1465, N1353: a page cost its whole slot, and a receipt its whole block

- **Found by:** model testers of limits, and of payments.
- **Showed as:** one poll took a history server to 3.5 GiB, and one batch of receipts to 8 GiB. Watchers needed hours to pass a slot of 2.6 million junk transfers.
- **Causes:** up to 16 slots were unpacked whole at once. One that did not fit the cache was unpacked, or replayed, again for each page. Each frame's lookup read its whole block, with no sharing, and a cached part kept that block alive.
- **Fix:** a slot's payments are kept in pieces of 8,192, in a file with no name once there are over 262,144. Only small slots are read ahead, large ones take turns, and a page may end on time inside a slot. The index's file is decoded a row group at a time. Block reads are shared, cached, and limited to 128 MiB at once.
- **Not chosen:** reading only the cursor's row group from the bucket. That needs hashes which 0.6.0's entries lack, and does nothing for followers.
- **Result:** the finders' cases peak at 167 MiB and 267 MiB. Both watchers pass the 265 pages in 43 s, on two cores with their cluster.
- **Cost:** up to 8 GiB of scratch disk, and one more request for a block that is not cached.
- **Limits:** an indexer, and a follower that replays, still hold one whole slot.
- **Tests:** `a_slot_larger_than_the_cache_is_read_once_and_never_ahead` and `lookups_share_the_read_of_a_block_and_large_blocks_take_turns`.
