# N211: a chain node could not be copied while its index was doubted

**Closed** by [proving the index whole](../proved-null.md), which says what is left. What follows describes 0.3.0.

**Found by** a model tester of the fixes. A network that 0.2.0 had restored was upgraded, and a chain node was replaced. It replayed from genesis beside a healthy peer, and was never ready if old records were gone.

**Cause.** The fix for [N6](N6-stale-snapshot.md) refused to give out a doubted manifest, which failed the whole copy.

**Fix.** The doubt goes with the manifest. The copy stores it, refuses lookups by hash, and rebuilds the index as its source does.

**Left.** No snapshot of a shard is taken until its index is rebuilt, which needs every record. `known_n211_…` shows it.

**Test.** `a_node_whose_index_is_doubted_is_copied_with_the_doubt`. **Cost.** None.
