# What an attester with no state must see before it signs

[Stateless attesters](stateless-attesters.md) believed a bucket. That left three gaps. The options that lost were rejected on paper.

## A valid fork, while the gateway is silent

| Option | Verdict |
|---|---|
| Sign nothing past the gateway's last word | It needs no key. But attesters of a dead network then stop at different slots, and the two that are behind veto the last checkpoint. |
| Take the archive as a second witness | It is read anyway, but one account often holds both buckets. |
| Refuse every export that the publisher has not signed | A replaced key would strand whoever is behind. |
| Learn the key from the gateway | Revocation would need no step, but a first start with no gateway would have no key. |
| **A signature on each export, which counts only while the gateway is silent** | Chosen. It covers all earlier records, so only the newest key matters. |

The key is a hash of the operator's, which both publishers have already. Its address is in `config.toml`, which attesters have already. So nothing new is handed out, and a missing or stale address only holds signatures back.

## A checkpoint ahead of the archive (N921)

| Option | Verdict |
|---|---|
| `restore` reads exports | A third source in the code that decides which history to keep, and exports lack the shards' roots. |
| Publish only archived slots | An archive's outage would outlast the witnesses. |
| Verify ahead, and release only what is archived | After a restore, the attester's store would hold slots that were given up. |
| **Verify only what is archived** | Chosen. A restore from the archive needs no pause and no emptied store, and a fork in the exports alone never enters the store. |

A first version still told `restore` how far the exports went. A model tester saw that a publisher can store one later (N1025), so it now names the archive's end.

It costs a second read of each record, which is a quarter of an export. Slots that were final and never archived are no longer signed, and are lost only with every disk.

An attester that is a follower still signs ahead. Making it read the archive would stop the bridges that run today, whose attesters have no access.

## Nobody has the state (N880)

Records are read back one by one. Snapshots are checked by making the whole state once a week, with the code that an escape uses: about six core-hours for 64 chains of 50 GB, by [the earlier figures](stateless-attesters.md#measured). A check has a week to pass, because an attester that stops also vetoes.

A `--keep URL` that copies records and snapshots lost to `--archive URL`. S3 replicates buckets already, and the attester then checks the copy in the same way. No check can stop the operator from deleting the only copy afterwards, so that stays a known issue.
