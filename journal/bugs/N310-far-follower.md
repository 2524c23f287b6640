# N310: a follower that was far from the log could never catch up

**Found by** a model tester of the core. A gateway or standby 250 ms from the log was paused for 2 s at 500 transactions a second. The gateway then served nothing, and the standby's takeover took 14 s.

**Cause.** A follower that is behind fetches each body itself, and had 32 on their way at most. That is 128 frames a second at that distance, and a builder makes up to 200.

**Fix.** Up to 256 are on their way if they are small, within 32 MiB. Of bodies over 896 KiB there are still 32.

**Left.** Such large frames keep the old limit. A standby or gateway that lags stays ready ([N295](N295-ready-while-behind.md)).

**Test.** `a_far_follower_outruns_…` fails with the old limit. In the finder's script the gateway now catches up, and goes 0.9 s without a receipt at most.

**Cost.** A semaphore for each event, and larger bursts of reads at the log nodes from a follower that catches up.
