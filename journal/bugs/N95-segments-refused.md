# N95: helpers refuse true segments

**Found by** a model tester of the core. With no fault, helper verifiers refuse most segments of a busy chain's block, so its owner replays it all.

**Cause.** The builder lists a key that is only read once a slot, but a segment carries only the keys that its own parts list.

**Fix.** The builder lists a chain's reads afresh after each 16,384 writes, and a segment carries the keys from the start of its run. Both sides count the same writes, so no format changes. Only a chain with several thousand transactions in a slot lists anything twice.
A block is now shared once it would take its owner a quarter of a slot, and longer than the whole record would take all verifiers.

**Rejected, on paper.** Sending each helper all of the block's keys: about 60 MB in the V3 rush. Fetching missed keys from the owner: a round trip in the middle of many transactions.

**Left.** After a takeover within a slot the runs no longer line up, so that slot's owner may replay more itself.

**Tests.** `segments_replay_though_a_builder_lists_each_read_once_a_slot` was the expected failure. `each_run_lists_a_read_once` is new.
