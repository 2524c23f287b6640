# N5: one chain node's wrong genesis became final

**Found by** a model tester of the manual, who changed one digit in one machine's `genesis.json` and started that chain node first.

**Cause.** Nothing committed to genesis, and slot 1 has no earlier roots to join.

**Fix.** `params.genesis` is a hash of the two genesis files. The params are in slot 0's hash and in every handshake, so all nodes agree on it, and
whatever reads the files compares them first. A flag in the binary form says whether the field follows, so older params keep their bytes and hashes.
An older network is bound by slot 1's verified roots, which leaves only one that was planned but never started. The changelog says to plan that again.

**Rejected.** Committing to the state roots: `plan` would have to build 64 tries of 50 GB. Hashing the parsed files: the hash would then depend on how each later release serialises them.

**Test.** `a_node_with_other_genesis_files_is_refused`. **Cost.** Chain nodes and gateways read the files once more at their start.
