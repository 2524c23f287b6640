# Voters that come back with an empty or old disk

## The problem

Raft assumes that a disk never forgets. A voter restored from a backup has forgotten votes and acknowledgements, and cannot
tell. With three voters: A and B commit an entry, B gets an old disk, A is cut off, and B and C elect a leader without the
entry. Clients hold receipts for it.

## Options

| Option | Why not |
|---|---|
| Make the operator re-add the node under a new id | It needs someone to know that the disk is old. |
| Detect it with a counter that peers remember | A disk can be old within one boot, so every acknowledgement would need the counter. |
| **Treat every start as suspect** | Chosen. A start costs one round of questions: under 40 ms from launch in a three-node cluster (measured). |

I built only the last. A starting voter asks enough peers to meet every quorum, adopts their highest vote, and takes their newest
entry as a floor below which it will not vote. It is a gate in front of openraft, which is not patched. Three details were not obvious:

- **openraft resumes leadership after a restart** if the saved vote says that it led. With an old disk that writes different entries
  at the same term and index. So a saved vote for oneself is always demoted.
- **The floor can deadlock.** A peer may report an entry that it has not synced and then lose it. If peers also passed floors on,
  two voters could hold each other to an entry that no longer exists. So the floor is asked for again every 250 ms, and others'
  floors count only when some peer did not answer. I found this on paper, not in a run.
- **Genesis is a snapshot** that every voter can make for itself. With openraft's `initialize`, a wiped voter would have to guess
  whether the cluster is new.

## What I got wrong: five voters

The design said that three answers of four are enough. I suspected a race with messages in flight, and "fixed" it by waiting 1.5 s,
longer than any Raft call, before settling for three. That was wrong. A leader remembers an acknowledgement for as long as it leads:

1. Leader L and follower F have entry e. F loses its disk.
2. F cannot reach L, and asks A, B and C, none of which has e.
3. L reaches A, counts L, F and A, and commits e. Only two disks have it.
4. F, B and C elect a leader without e.

700 random storms had not found this. Scripted, it committed with two copies in 28 of 100 seeds.

| Fix | Verdict |
|---|---|
| Require the leader's answer, as Viewstamped Replication's recovery does | If the leader stays dead and two others restart, the two running voters cannot elect, and all wait for ever. Not built. |
| **Peers that answered bar the silent leader first** | 0 of 500 seeds. It costs an election only when the leader could not be reached anyway. |

The fix had its own bug, which 2 of 6,000 storms found. The barred leader was just ignored, so it never stepped down. Others then
restarted and took its uncommitted entry for their floor, so only it could be elected, and nobody was. My first guess at the cause, barred
pre-votes, was wrong; replaying the seeds showed the real one. A barred leader is now answered with a higher vote. A scripted test of this
failed 10 of 10 seeds before that change.

That answer had a bug too, which 1 of 40,000 later storms found. The made-up vote named the voter that gave it. When that one was the
leader, the vote spread and came back to it. openraft took it for the leader's own, and stayed in office with no term to lead, while its
heartbeats kept the others from electing anyone. The log had not recovered 30 s later, and nothing was changing. The vote now names
nobody. The seed passes, but the case has no scripted test.

Bars are in memory, and a restarted voter takes them back from its peers.

## Two more gaps with five voters

That left a known gap, which I had excused as narrow. A candidate gets F's vote and is paused for over 1.5 s. F loses its disk and
rejoins through three peers that never heard of the campaign, and helps the old leader to commit. The candidate wakes, gets one more
vote, and leads without that entry. Safety rested on a timeout, and a pause outlasts any timeout.

| Fix | Verdict |
|---|---|
| A rejoining voter raises its term by one | It cannot know the candidate's term, and every restart would cost an election. |
| A candidate announces itself to a quorum before it asks for votes | The announcement can be forgotten in the same way, by a second disk. |
| **A candidate that has enough votes asks each giver whether it has restarted since** | Chosen. It needs no clock, and adds one round trip to an election. |

Each start of a voter has a random number, which its votes carry. If all of a quorum confirm theirs after the last vote arrived, there
was a moment at which all held the vote. So anyone who loses a disk later hears of it from three peers of four.

Writing down that argument showed another gap, in the bar. Only a silent voter that some peer *currently followed* was barred. But the one
peer that knew of the leader may have moved on to a later campaign, while the other two never heard of it. Now a silent voter is barred
from every term up to the highest vote heard, which is also less code.

Both were found on paper. The simulation cannot reach the first, because its pauses hold messages and not timers, so each has a unit test.

## Torn writes and corruption

Since any loss of a journal's tail is just an old disk, dropping a damaged tail is safe. But silently dropping synced data would hide a
dying disk. So each record names the offset of its batch: damage with a later batch after it was once synced, and stops the node.

## Does the simulation see such bugs?

Each row plants one bug and runs 200 storms (measured).

| Planted bug | Seeds that failed |
|---|---|
| No floor | 19 |
| The saved vote is neither raised nor demoted | 2 |
| Raft acknowledges before syncing | 19 |
| A frame is ordered with one synced copy | 6 |
| A reorg forgets the rest of an earlier redo | 109 |
| A deposed leader answers reads | 38 |
| No repair | 78 |
| The epoch is not checked | 4 |

The first version caught "acknowledges before syncing" in 0 of 200. Its disks synced within 3 ms, before any client could hear of the
commit. Slowing the disks just before cutting the power fixed that.

Seeds 1,000 to 5,999 pass at commit a2dfe94. They take about 0.4 s of CPU each; 4,046 of them restored an old disk.
