# N434: a rolling restart delayed receipts by up to 0.8 s (fixed in part)

**Found by** runs of a rolling restart at 40,000 tx/s.

**Cause,** as far as it is known. A standby was ready, and relieved a stopping builder, as soon as it had replayed the unfinal frames. It had yet to fetch what they read, and asked only every 400 ms.

**Fix.** It asks at once, and does neither until the shards have answered or it has given up on them. A dead builder is still replaced at once.

**Not done.** Skipping the trial of forwarded sends after SIGTERM. They can include a resend of one that the old builder had convicted, or the one that kills it as it stops.

**Test.** `a_standby_is_warm_only_once_it_has_what_its_replay_read` fails without the fix. The delay has not been measured again.
`known_n434_…` shows a cause that is left: a new process holds only what the unfinal frames read. Its first call with 60 dependent reads waits 129 ms, and a later one 6. The whole delay needs a quiet machine at 40,000 tx/s.

**Cost.** A standby that starts while a shard is down is ready about 3 s later.
