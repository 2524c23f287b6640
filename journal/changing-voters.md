# Changing voters

## The problem

A voter's Raft id was its place in the config, and a changed list refused to start. So a network could not grow from three voters to five, or leave its first machines. Four places counted a quorum from the config: a starting voter's survey, the ballot, the guard, and the builder's rule for copies. Every client took the voters from the config too.

## What was chosen

**Ids.** The ledger already gave each log node a permanent id as a store, with the voters first. That is now its Raft id, so old disks need no migration.

**One voter at a time,** with openraft's `append_membership`. Joint consensus would allow a swap in one step, but all four quorum counts would have had to handle two sets. It was not built.

**A starting member asks who votes.** Its disk may be old and its config older, so it goes by the voters of the newest log that it hears of. The old rule, "enough peers to meet every quorum", is wrong once the set can change. Of {X, a, b, L}, the peers a and b meet every quorum. But L may have removed b, and committed entries with X alone, which then forgot them. So it now needs a *majority* without itself, which also meets every quorum of a set that differs by one. For three and five voters that is the same number as before.

For the same reason, every start now bars each leader that did not answer. Before, it skipped that when all peers answered, but the leader may be a voter that none of them has heard of.

**An empty log takes its genesis from its peers.** Entries name nodes by id, so a node with a later config would otherwise apply them to another first list.

**Copies.** Five voters need three synced copies of a body, and three or four need two. A change can also make a zone losable. So each change is announced first. The builder stores under both rules, and says when its earlier frames are all committed. The command then checks every frame that is not archived, and only then is the change made. Removing a store takes the same steps.

The other way was for the leader to refuse frames stored under an old rule. That needs a version in every proposal, and a second upload after each refusal. The chosen way adds nothing to a frame's path. It costs one round trip when an appender starts.

**Clients** get the list with the answer to their regular health report, and a node that does not lead names those that may. A node keeps the addresses that its config lacks in `voters.json`.

## Wiped voters still rejoin under their old id

Rejoining under a new id would not remove the survey, the bars or the ballot. A voter with an *old* disk cannot know it, so they are needed at every start anyway. It would only add an operator's step to each lost disk.

## A restart beside a dead voter (K22)

With voters a, b and X, let b be dead while X restarts. Either X's disk is the newest, or it is a copy from before b and X committed entries that a lacks. Voter a and X see the same in both cases, and serving loses receipts in the second. So after a crash X must wait.

After SIGTERM there is proof to be had. X stops Raft, syncs, and leaves its last vote and entry with just enough peers for a quorum. Any start of X reaches one of those, which then forgets the note. So if the note is there and matches the disk, X has not run since.

Two ways to cover crashes were considered and dropped:

- **Ask the builders and chain nodes,** as after a full stop. A cut-off b could still count X's forgotten acknowledgement, and give a receipt that no builder has seen committed.
- **X pledges to follow only a while b is silent.** If b then returns as a dies, the log stops, which today it survives.

## One verifier of two (K23)

Accepting a disputed record on one word could make a wrong one final, so that still takes two. Dropping one only costs a reorg. A verifier that has been alone for 5 s may now have a record dropped, but not its replacement, so a faulty one cannot revoke receipts without end.

## Revocations (K28, N115)

Voters' keys could revoke any node, only so that they could refill a restored log. Now the leader copies the list to the archive, and `restore` merges those copies and the surviving ledgers. Signatures by the operator were not needed for that. A running log never reads the copies, so whoever can write the archive cannot shut nodes out.

## Wrong guesses

- Clients first took the stores' addresses from the answer to a search for the leader. After a move to other ports that answer comes before the nodes have reported, and a chain node that was reading the archive never asked again. A search now changes only whom a client counts as voters.
- A test kept a client at a deposed leader by giving it a config with no other voter. Clients now find the new leader anyway, so it compares the record's hash instead.
