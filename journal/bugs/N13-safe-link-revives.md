# N13: a Safe's link came back when an owner change was undone

**Found by** a model tester of smart accounts. Chain 2 raised its threshold, which by the manual cut the link. Strangers took the Safe on chain 1. Chain 2 lowered its threshold again, and they emptied it.

**Cause.** The module compared a digest of the present owners with the one at `allow`. A Safe keeps no history of its owners, and calls no module when they change. After a change and its
undoing, its storage differs only in `nonce`. A refused leg cannot leave a mark either, since the refusal reverts.

**An attempt that failed.** `run` sent the digest of the owners on the ordering chain, and the far side refused any but the one that it had allowed. A model tester of that change emptied the Safe
with one MultiSend that swapped the old owners in, ordered the leg and swapped them out. No check of the far Safe can work, since the strangers control what it says. It is removed.

**Fix.** The link obeys only while it has seen everything that the Safe did since `allow`. It keeps the Safe's nonce, and follows it by being the Safe's guard. Before and after each
transaction it compares the owners, and a difference ends the link for good. Modules do not raise the nonce, so the link must be the only one, or the module guard too. That also ends a link
that is disabled and enabled again (part of K30).

A tolerance of one unseen transaction was considered, since a change and its undoing take two. It fails if the change comes after `allow` in one batch.

**Not seen.** A change that is made and undone inside one transaction, during which the link refuses legs. With no guard, a module that is enabled after `allow` in the same batch, and later removes itself.

**Tests.** "a change of owners that is undone … does not bring a link back", in five ways, in `tests/clients/accounts.test.mjs`. All failed on the old module.

**Cost.** A linked Safe gives the link its one guard, or calls `allow` after each local transaction. With other modules it needs Safe 1.5. The module's address changes.
