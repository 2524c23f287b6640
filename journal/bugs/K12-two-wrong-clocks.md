# K12: two wrong voter clocks moved time ahead for good (fixed in part)

**Found by** a model's reading of the code. Timestamps were the median of three voters' clocks, and never go back.

**Fix.** Each node tells how far its wall clock has been set against its monotonic one. A builder believes the clocks that have agreed with the network's time and were not set since, its own included,
so one of those outvotes any number of others. With none, as at its start, it asks every node and takes the time of most machines. If there is no such time, or all those machines were set ahead of another,
a running builder counts on and a starting one waits.

**Not chosen.** Keeping the builder's own count while any clock backs it: a paused virtual machine stops both of its clocks, and would back a stale time. The voters' monotonic clocks tell the two cases apart.

**Left.** If most machines were already wrong when their nodes started, a builder that starts sees just what it sees after a long stop with one clock behind. No rule can be right in both cases,
and waiting would let one wrong clock stop the network. Most machines drifting together cannot be seen either. Time also stands still while every voter that answers is behind, and a builder that wakes from suspension has a stale time until its next reading.

**Tests.** `two_wrong_voters_neither_move_nor_stop_the_timestamp`, those in `client/clocks.rs`, and `known_k12_…`. The test of an old slot now sets every clock ahead, not only the voters'.

**Cost.** A forward correction of all clocks takes effect only once the last is corrected. With five voters, a silent one delays a builder's start by 1 s, as with three.
