# K66, K67: some decoders were never fuzzed

**Found by** a model reviewer of the known limits.

**Fix.** There are targets for Raft's messages and snapshots, archived records, anchors, shards' snapshots, cursors and compressed sockets. Raft's messages are only decoded, and no voter obeys them. Every test run gives each target 1,000 damaged inputs, where it gave 30, and fails on a panic in any thread.

**What it found.** A shard's snapshot with the right hash and 64 or more levels overflowed a shift. Next to it, a chunk of the index reserved memory for its stated rows before it was checked. Both are now refused.

**Test.** `every_target_accepts_a_seed_and_refuses_some_damage`, which failed without the first fix. The new targets have had only blind damage, and no run under libFuzzer.

**Cost.** Under a minute of tests.
