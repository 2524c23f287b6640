# Revoking keys, rolling upgrades and zones

## The problem

An operator who tried 0.1.0 could shut a key out only by restarting every node together, and found that a reissued operator's key left
the old one able to reorg. A new builder changed the rules at its first seal, which stopped every older node. `plan` knew machines but not zones.
Only the chosen options below were built. None is on the path of a transaction, so there are no timings.

## Naming a revoked key

| Option | Why not, or why |
|---|---|
| A list of certificates, or a CRL in rustls | The operator needs a copy of the key, and the docs say to leave it on the node's machine. A CRL needs the authority, which is offline in an emergency. Neither touches an open connection. |
| Pin one key to each name | Whoever has a stolen operator's key can pin his own, or bring a revoked one back. Two copies of the list have no order. |
| Keys made before a time | The authority's clock would decide whether a revocation works. |
| A least generation for each name | Chosen. Old certificates are generation 0. The number only grows, so the log's list, a node's file and the directory's file merge in any order. |

A step is limited to 65,536 generations, and `--reissue` calls the log with a key of the last generation that it never stores. So a thief with the
operator's key cannot lock the authority out. The entry comes before the new key: in the other order, a command that died in between
would leave a key that the next revocation does not reach.

A revoked caller gets a refusal for a second before it is cut off. Closing at once would lose the answer to `revoke operator`, and would
leave a revoked node to report that the log is not answering.

## Who knows the new rules

| Option | Why not, or why |
|---|---|
| The builder asks the nodes of its config | `plan --add` restarts nothing, so that config may lack nodes. |
| Each node writes its release into the log | It survives a change of leader, but it says what a node ran, not what it will come back as, and a retired node needs another command. |
| The operator schedules the change | Nothing checks that he is right. `node --rules` gives the same control. |
| Nodes tell the leader, in the poll that brings them revocations | Chosen. It costs a call from each node every 2 s. A new leader waits 6 s to hear everyone. |

A node that is down holds the change up, unless it is a chain node. Waiting costs nothing, and the change cannot be undone.

Builders used to refuse to build under old rules, so none ever had. Now they do, and the engine drops its programs when the rules change.

## Zones

Roles, voters, full gateways and copies each take the zone that has the fewest so far. One function then removes each zone in turn and says what is
missing, so the verdict does not trust the placing. Five voters are not always better than three: with 9, 1 and 1 machines, five put a majority in one zone.

A body's three holders are in three zones while those have healthy nodes. The builder still waits for any two, not for two zones. Otherwise a
cluster of two zones would stop when it lost the smaller.
