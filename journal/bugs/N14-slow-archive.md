# N14: one slowly read record stopped archiving for good

**Found by** a model tester of outside services. At 1 MiB/s a record of 9 MiB was written but never confirmed, and nothing later left the log.

**Cause.** The read-back had the same limit at every try. The S3 client also gave any request 30 s, and so did readers of an archived page.

**Fix.** A read-back also gets as long as its record has waited, so each try is longer. Requests over 256 KiB get an hour, and a reader allows for 64 KiB/s.
A limit on silence would be neater, but the HTTP client reports no progress of an upload.

**Test.** `an_archive_that_is_slow_to_read_back_still_fills` in `crates/log/tests/cluster/archive.rs`.

**Cost.** A large request that hangs holds its node up for longer. Its slots pass to other nodes meanwhile.
