# K10: two restores at one slot gave different blocks one hash

**Found by** reading the journal, and then shown by a model tester of the known bugs.

**Cause.** A block's hash depends on its slot, parent and branch, and a restore took the branch from the slot.

**Fix.** The restored ledger's branch is only a placeholder. Before the leader shows the open slot to anyone or takes any command, it commits a
`Branch` entry: the time in microseconds plus a random part, and above every branch that it knows. So Raft makes the voters agree, and
`restore` itself stays the same on every machine.

| Option | Outcome |
|---|---|
| A counter in the archive | A second restore cannot be told from the same one on another machine, and a backup of the archive forgets it. |
| The first builder's nonce | Followers have seen the open slot by then. Old logs would also replay differently. |

**Test.** `two_restores_at_one_slot_open_different_blocks` in `crates/log/tests/cluster/archive.rs`.

**Cost.** A new kind of Raft entry, which earlier releases cannot read. A restored `branch` is about 2⁵¹, which JSON numbers hold exactly.
