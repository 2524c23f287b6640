# N174: `eth_getLogs` times out on a slow archive (open)

**Found by** a model tester of the gateway. With S3 reads of 20 ms, a query of 1,400 archived blocks gave -32002 after 20 s, even on a chain whose blocks were empty. The limit is 10,000 blocks.

**Cause.** A chain node fetches two blocks at a time, and each takes five reads in series: the header, and then the record's index again before its parts.

**Not tried.** Skipping a block whose header says that it is empty, keeping the index between the two requests, and bounding fetches by bytes instead of by count.

**Test.** "known issue N174" in `tests/clients/known-archive.test.mjs`, which is expected to fail.
