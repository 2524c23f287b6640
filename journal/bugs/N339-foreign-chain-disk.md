# N339: `restore` took another cluster's chain disk for its own (fixed in part)

**Closed** by [named histories](../histories.md).

**Found by** a model tester of the operator's tools. One chain node had a staging cluster's volume. `restore` took its later branch for a restore's, and `--force` replaced the network's whole history with staging's.

**Cause.** A voter's log names its cluster, but a chain store did not. Only the first record links to genesis, and a store soon drops that.

**Fix.** Once the log has confirmed a store, its node labels it with the genesis record's hash. `restore` refuses a store with another label before it writes anything, with `--force` too.

**Left.** A store that 0.3.0 has never served has no label. Refusing those would break a restore just after an upgrade. `known_n339_…` shows it.

**Test.** `another_clusters_chain_disk_is_refused_and_leaves_no_trace`, which failed without the fix.

**Cost.** One empty file in each store. Earlier releases ignore it.
