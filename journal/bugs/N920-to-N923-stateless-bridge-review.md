# N881 and N920 to N923: gaps in the bridge with no state

**Found by** a model that reviewed [stateless attesters](../stateless-attesters.md). N881 was the author's. The tests are in `tests/clients/bridge-unarchived.test.mjs`, and N923's in `crates/cli/tests/cluster/exports.rs`.

| Id | Fault | Fix |
|---|---|---|
| N920 | `restore` asks each attester for its newest record, and took that as the most that it could sign. A follower stops with the network. One that reads exports goes on, and its gateway is then silent. So attesters that were behind signed slots that the restore had given up, whose withdrawals could be made twice. | `/record` gives the newest verified slot, released or not, and fails while the bucket has a later one or cannot be listed. `restore` then asks for a pause. |
| N921 | A slot is published before it is archived, and attesters sign a dead network's last export. Its archive often lacks that, and then nobody could escape. | `--exports` beside `--archive`. Such a network could not be restored once its disks were gone, so attesters now [wait for the archive](../attesters-and-the-archive.md). |
| N881 | Anyone could deploy a wrapped token on a chain before its dump, and its first deposit stopped all checkpoints. | `plan --bridge` looks that code up in each import, and refuses. In `--alloc`, where storage is in sight, attesters accept one that has none. |
| N922 | One wei at the CREATE2 factory's address, on an old chain that lacked it, replaced the factory. No token could be deployed there. | `plan --bridge` refuses. |
| N923 | `verify --trust-slot` said to compare the record's hash, which does not cover the roots that it also trusts. | Auditors print the roots' hash too. |

## What lost

- **Signing nothing while the gateway is silent** closes N920, but voids a dead network's last payments.
- **Accepting an imported wrapped token** needs to know that it has no storage. Only the dump shows that, and `plan` has none.

A stranger can put only the real code at a wrapped address. Whoever edits a dump can put any, and so still force a freeze, as the writer of a genesis always could.
