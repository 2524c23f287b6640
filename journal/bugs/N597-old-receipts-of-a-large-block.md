# N597: a large block's old receipts always timed out

**Found by** a model tester of stored state and history, on links of 35 MB/s.

**Cause.** A chain node that no longer keeps a block fetches all of it to give one part. That took over the 3 s that the gateway waited, and the block was too large for the node's cache, so each try began again.

**Fix.** The gateway waits as long for a part as for a block. A node that has died is still found in 3 s, by its missing beats. The cache always has room for the largest block.

**Tests.** `one_part_may_take_as_long_as_fetching_its_whole_block` and `the_largest_block_is_kept_however_small_the_cache`.

**Cost.** A chain node with a `cache_mib` under 1,904 can keep up to 238 MiB of old blocks, which is more than its eighth.
