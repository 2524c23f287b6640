# Coded shares to every voter

## The problem

A frame waited for three chosen holders, went back to the builder, and only then entered Raft: eight hops and two syncs in series. On real machines that was 19 to 37 ms of a 36 to 56 ms receipt, and [any slow holder](slow-holders.md) held up three frames in five.
A bare probe there gave 12 / 36 ms (p50 / p99) for that pattern, and 5.6 / 24 for shares with the leader proposing.

## The design

[The manual](../docs/design/log.md#a-frames-path) has the path. The rule is that a voter writes an uncommitted entry only after it has synced the body. Earlier entries turned this down because it doubles the copying. It does, and what it buys is that nobody chooses holders, times routes, hedges or places copies.

| Question | Chosen | Not chosen |
|---|---|---|
| The code | `reed-solomon-erasure`, [since replaced](builder-costs.md) by one that gives the same shares. A 39 KB body takes 55 µs to code and 100 to rebuild, and 1 MB takes 1.0 and 2.2 ms. | `reed-solomon-simd` codes six times as fast, but takes 550 µs to rebuild any body, 2.1 ms for 1 MB, and 46 ms for its tables at first use. Each voter and follower would pay that on every frame. |
| The two syncs | The body's starts a hop before the entry comes, and the journal holds the entry back until it ends. The leader sends the entry on meanwhile. They still follow each other by as much as a sync outlasts a hop. | One file for both would mix records that are deleted by snapshot and by slot. Writing both at once needs a rule at recovery that drops entries, and a lost file of bodies would then undo commits. |
| A follower lacks a body | It waits for shares or for news of the commit, and only then asks. So a slow voter gets no extra bytes while the others carry the log. The leader sends the body on its own connection. | Fetching at once would load the leader's link just when links are slow. Dialling the leader needs a connection that Raft does not. |
| The leader lacks one of an old entry | Each append to the disk carries how far the log is known to be committed, and a restarted leader tells its followers. | Letting followers take any entry whose body the leader lacks, which was [N820](bugs/N820-damaged-body-waives-its-entry.md). |
| Full disks | A needed voter uses its reserve, after waiting 0.5 s for the others. Half was [too little](bugs/N1172-full-disks-stop-seals-again.md). | Refusing would leave a frame's entry in front of the seals and of the `Archived` entries that free the disk. |
| Followers | Four shares of five, and two cutters. | One pusher is a particular voter to wait for. Two cost 2 times the bytes, and shares 1.33. |
| Small bodies | Whole under 12 KiB: 5 calls for 25, and a hop less. At 500 a second that is at most 30 MB/s. | |
| The order | The builder still proposes, but at once, and the leader holds the proposal in a fair line. So retries and answers are as before. | Proposing from the shares alone saves 2.5 KB a frame, and needs another way to answer. |
| Changing voters | Only the check of earlier frames is left. The builder need not hear of the change. | |

## What it gains

`examples/append -- links 15 6 10 5 3 8 70 56`, on the simulated links of [the last entry](slow-holders.md), from which the first row is quoted. Its runs were 20 s. Cells are p50 / p99 in ms from append to follower, each from one run. Processors are free there, so coding costs nothing.

| | Calm | Mild | Rough | Mild, one slow node | Builder's output | Copying |
|---|---|---|---|---|---|---|
| Holders | 14 / 18 | 18 / 47 | 26 / 67 | 19 / 53 | 1.05 | 3.1 |
| **Shares** | 9 / 12 | 12 / 33 | 15 / 51 | 13 / 28 | 1.75 | 6.9 |

The shares and the leader's proposing were not timed apart. The p99 is still a lost packet on one of the two connections that have no spare: the proposal's, and the commit's push.

## What it costs

For each transaction, in the simulator's calm run: five voters and 10,000 tx/s, before and after.

| | Messages | Bytes sent | Syncs | Allocations |
|---|---|---|---|---|
| The log | 2.66, 3.79 | 5,896, 8,631 | 0.237, 0.303 | 227, 281 |
| The builders | 0.40, 0.45 | 757, 1,175 | | 83, 89 |

## Tests

The oracle now wants entry and body on one majority, and judges each entry as it is synced. Each of three planted bugs failed the first seed: `EntryBeforeBody`, `ProposalWithoutBody` and `AppendWithoutBody`.
`SmallQuorum`, `OneZone` and `EarlyBodyAck` went with the code that they were in. With no wait for a body's sync at the builder, and more heartbeats in flight, builders no longer [take turns on very slow disks](bugs/U37-slow-commits-are-never-answered.md).

Left: segments are not reused, and each relay is a call with an answer, which is half of its messages.
