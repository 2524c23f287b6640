# The voters count the time

## The problem

Timestamps never go back, so wall clocks that were ahead moved time for good ([K12](bugs/K12-two-wrong-clocks.md), [N338](bugs/N338-drifting-clocks.md)).
Five fixes had grown into three voting rules among all machines' clocks, and three expected failures showed what was left.
No vote can do better: clocks that are all ahead look the same as a long stop. Only the operator knows which it was.

## The design

- Each voter counts the network's time on its monotonic clock, and reads the others' clocks four times a second. Builders ask the leader.
- A count slews towards the voters' median wall clock by at most a tenth. It ignores a median that is over an hour away.
- A voter with no count, or one that is over 2 s off, takes the count nearest to the median. That one rule covers a restart, a paused virtual machine and the spread of a vouch.
- If no voter has a count, the leader jumps to the median through the log. Such jumps share an hour, which comes back over a day of running. Past it nothing is sealed until `vouch --time`, or until the clocks are corrected.
- `up` vouches for its own machine's clock as it is at the start, and later while it keeps within an hour of `CLOCK_BOOTTIME`. That clock counts a suspension, and cannot be set.

## Options

These lost on paper, apart from the one for `up`.

| Option | Why not |
|---|---|
| Take at most an hour of any gap | Clocks that are a year ahead gain an hour at each restart. |
| Take any gap under an hour, and remember none | Clocks that gain 50 minutes between restarts add up. |
| Run on from the old time after a long stop | Deadlines that have passed would be met. So it waits. A running network does go on, because its monotonic clocks say that no time was lost. |
| Only the leader counts | Each election is then a gap, and wrong clocks would stop the network at the first. |
| Number each setting of the count, and take the newest | A paused voter has the newest number and a stale count. |
| Slew at NTP's 0.05% | chrony can slew a monotonic clock by 8.3%, which was N338. |
| `up` vouches for any clock while it runs | This was built first, because a paused virtual machine can stop `CLOCK_BOOTTIME` too. A test then moved final timestamps by a year. After such a pause the network now runs on with late timestamps, which a vouch or a restart of `up` corrects. |
| `vouch --time` refuses if the operator's own clock differs | The interface has no such condition. `status` shows the date to check. |

## What it costs

- One command after a stop of over an hour, or after several in a day that add up to that.
- A correction of most clocks by 30 s took effect at once, and now takes 5 minutes.
- Two of three voters that are wrong by under an hour are followed at a tenth. Other machines could outvote them before. That lead passes once they are corrected.
- With one of three voters down, the slower of the other two clocks leads, if a count agrees with it ([N676](bugs/N676-one-voter-sets-time-back.md)).
- A new network takes whatever the clocks show. So does `up` at its start: it must resume after a year's stop with no command, and that has the same disks and clocks as a clock that is a year ahead.
- Each voter makes four small calls a second to each other one. Builders call only the leader.

The change added 925 lines and deleted 718, tests included. `client/clocks.rs` is gone, and so are two twin requests.

## Why `up` cannot tell a wrong clock at its start (K12)

"Let up judge its clock by the time since boot, across its restarts" was built and run. `up` noted the boot's id and time, and a later `up` whose wall clock had moved against those resumed at the counted time, with no command.
`known_k12_…` then had the right timestamp, and `up_needs_no_command_after_a_year_stopped_or_suspended` ran a transaction a year late, so that expired deadlines would be met. The two tests give `up` the same disks and clocks, and demand different timestamps.
Both are real: a paused virtual machine keeps its boot id, stops `CLOCK_BOOTTIME`, and has its wall clock set ahead when it wakes. After a reboot, where most wrong clocks come from, there is no second clock at all: file times and the time of boot come from the same one.
So any rule is wrong in one case, unless it asks the operator or a time server. `up` may need no command and must work offline. It keeps the rule that is right when the clock is, and `node`, which runs real networks, asks.

## After a restore

With no voter's disk the hour was unknown, and started whole, so each restore let wrong clocks gain another. Every jump that lasts shows as a gap between two records' timestamps.
So `restore` now charges each gap of over two slots that no surviving ledger saw. That also covers a voter's old backup. It errs only towards asking: a vouched gap, or one with no builder, counts too.
Taking the hour as used up was simpler, but every such restore would then need `vouch --time`. `a_restore_with_no_voters_disk_does_not_renew_the_hour` fails without this.

## Tests

`cli/tests/cluster/clocks.rs` sets every process's clock a year ahead, running and across a restart. `log/tests/cluster/time.rs` has rolling
restarts, and stops that add up. `server/time/steer.rs` has drift, silence and pauses.

## A panel, and stale counts (N676, N677)

Voters alone cannot tell a paused voter beside a right one from a right voter beside one that drifted ahead. So when their clocks or counts differ by over 2 s, each also reads up to seven other nodes' wall clocks.
The joint median counts only if no silent clock could change it, and is clamped to what some voter shows. A count that is 4 s to an hour behind it is dropped, and so is one that is 9 s behind the last timestamp.
With no count left, the rule for a full stop takes over, so this needed no new state in the log.

| Option | Why not |
|---|---|
| Leave out panel nodes that are silent | One round in which all were slow would let two wrong voters jump time ahead for good. |
| Fill the panel from any machines | [One machine's clock then outvoted two voters.](bugs/N760-one-machine-fills-the-panel.md) |
| Let the panel move time by itself | Gateways and verifiers would become a new way to stop or move the network. |
| Withhold the time while a late count slews | A correction of 30 s would be an outage of five minutes. |
| Always ask the panel | 28 more calls a second from each voter, to catch only voters that all come back equally slow. |
| Drop every count before the last timestamp | A network whose timestamps were once moved ahead could then never be vouched back. |

It costs this: if most machines' clocks are set ahead by under an hour, time now jumps there at once, out of the allowance. Before, it slewed there.
