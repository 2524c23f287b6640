# N174: `eth_getLogs` timed out on a slow archive

**Found by** a model tester of the gateway. With S3 reads of 20 ms, a query of 1,400 archived blocks gave -32002 after 20 s, even on a chain whose blocks were empty. The limit is 10,000 blocks.

**Cause.** A chain node fetched two blocks at a time, and each took five reads in series: the header, and then the record's index again before its parts.

**Fix.** It fetches 32 at a time, of which two may be over 1 MiB, and reads no record for a block whose header says that it is empty. A query's 8 s now also end it in the middle of a fetch or a block, so a range that is too wide always gets -32005 before viem gives up.

That left the test at 7.6 s of its 8, so it mostly failed: the gateway still asked for 16 blocks at a time. It now asks for 32. Reading 64 headers ahead took 2 s, and was dropped, because it made every query need the archive.

**Test.** "A log query of a few hundred empty blocks…" in `known-archive.test.mjs`, which was an expected failure.

**Cost.** Up to 30 MiB more of blocks in flight on a chain node, and twice as many for a query on a gateway.
