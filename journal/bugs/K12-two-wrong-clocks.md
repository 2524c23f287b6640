# K12: two wrong voter clocks moved time ahead for good (fixed in part)

**Closed** by [counting time on the voters](../network-time.md). What follows describes 0.3.0.

**Found by** a model's reading of the code. Timestamps were the median of three voters' clocks, and never go back.

**Fix.** Each node tells how far its wall clock has been set against its monotonic one. A builder believes the clocks that have agreed with the network's time and were not set since, its own included,
so two machines with those outvote any number of others. With fewer, as at its start, it asks every node and takes the time of over half of all machines ([N257](N257-half-of-the-clocks.md)). If there is no such time,
a running builder counts on and a starting one waits.

**Failed attempt.** At first one such clock was enough. That caused [N209](N209-one-clock-holds-time-back.md). A model tester of the fixes also got past it on three machines, by pausing the right one or restarting a builder.

**Not chosen.** Keeping the builder's own count while any clock backs it: a paused virtual machine stops both of its clocks, and would back a stale time. The voters' monotonic clocks tell the two cases apart.

**Left.** Two of three machines that are set ahead move time, since a correction of two slow clocks looks the same. If most machines were already wrong when their nodes started, a builder that starts sees just what it sees after a long stop with one clock behind. No rule can be right in both cases,
and waiting would let one wrong clock stop the network. Most machines drifting together cannot be seen either. Time also stands still while every voter that answers is behind, and a builder that wakes from suspension has a stale time until its next reading.

**Tests.** `two_wrong_voters_neither_move_nor_stop_the_timestamp`, those in `client/clocks.rs`, and `known_k12_…`. The test of an old slot now sets every clock ahead, not only the voters'.

**Cost.** A correction of all clocks waits while two machines among the voters' and the builder's lack it. With five voters, a silent one delays a builder's start by 1 s, as with three.

## `up` (0.6.0)

`up` vouched for its own clock at every start, so a clock that was a year ahead moved that network's time for good. No disk tells this from a year's stop. It now vouches for a gap of up to a day. For a longer one it prints both dates and waits for `vouch --time`, unless it was started with `--vouch-time`. A suspension needs neither, since the time since boot confirms it.

The test is `up_asks_before_a_jump_of_over_a_day_and_makes_a_shorter_one`. A clock that is under a day ahead is still believed, which stays a known issue. After a reboot, one machine with one clock sees the same in both cases. A stored boot id would tell them apart only within one boot, and a wrong time zone, the usual cause, comes with a boot.

## A second attempt at what is left

| Option | Why it is no fix |
|---|---|
| Believe only a gap of an hour, as a planned network does | The same error stays, for a shorter span, and every morning's `up` would need a vouch. |
| Require the kernel's flag that the clock is synchronised | Containers and virtual machines often lack it with a right clock, and it stays set for a while after a manual step. |
| Ask the archive's server or Ethereum for the time | Under `up` both are usually the same machine. |
| Go on from the last timestamp, and never jump | Deadlines that passed during the stop would be honoured. |

With one clock there is no second witness. Networks on several machines have the voters' clocks.

## `up` no longer guesses

The earlier attempts weighed only how long a gap to believe. Within one boot nothing need be believed, since the time since boot measures the stop. `up` notes the boot's id and its start by the wall clock in `run/boot.json`, once the network's time is its own. It vouches for a stop of any length if both still hold, to within a minute. Otherwise it has a planned network's allowance of an hour, and then waits and says why.

**Cost.** After a reboot and a stop of over an hour, `up` needs `--vouch-time`. In return a stop of over a day with no reboot needs nothing.

**The limit.** A clock that is ahead by less than the allowance is believed, as on any network. See [N677](N677-clocks-behind-after-a-stop.md).

**Tests.** `up_asks_before_it_follows_a_clock_that_is_hours_ahead`, which was the expected failure, and `up_resumes_unasked_after_any_stop_that_the_time_since_boot_confirms`.
