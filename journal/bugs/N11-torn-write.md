# N11: calldata made a torn write look like corruption

**Found by** a model tester of what the code relies on. All three voters refused to start, and advised emptying their directories.

**Cause.** Recovery looked at every offset of a torn tail for a prefix of a later batch, and anyone can compute a prefix's CRC-32.

**Fix.** A segment starts with a random salt, synced on its own, from which its prefixes' checksums start. Skipping a torn record's data is not enough, since its prefix may be the
part that is lost; that is all that old segments get. The advice is now to move the directory aside, and only while the others are ready.

**Tests.** `a_torn_write_is_dropped_though_its_data_looks_like_later_batches` and `a_segment_of_version_2_is_recovered_and_writing_goes_on_in_another`.

**Cost.** Segments are in version 3. Each takes one more sync. A version 2 segment whose very first prefix was torn now counts as corrupt.
