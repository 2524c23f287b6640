# N1150: an attester's copy of the archive was not enough to escape from an imported chain

- **Found by:** [the trial at 20 GB](../a-real-chain.md), whose escape read no snapshot.
- **Showed:** the manual said that users can escape from an attester's `--archive` whatever the operator does. But a large shard has no snapshot for months, and until then both the escape and the attester's weekly check read the import at the operator's `state`. The check passed, and deleting that bucket would have left every balance on the chain unprovable until someone found the dump.
- **Fix:** an attester with `--archive` reads imports only there, so it does not start without them. An escape looks in its archive first.
- **Lost:** a snapshot of every imported shard at the first start. It sends all the state through the voters, which is why [imports have objects of their own](../import.md).
- **Test:** `tests/clients/bridge/stateless.mjs` refuses such an attester, and escapes once `state` and all snapshots are deleted.
