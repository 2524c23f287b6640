# N155: a log leader with a hung disk stopped the network

**Found by** a model tester of the core. With syncs of 30 ms and the leader's disk frozen, no send had a receipt for over 55 s.

**Cause.** Bodies filled the queue of writes, so the next final slot blocked the state machine. Raft's heartbeats need no disk, and went on.

**Fix.** That of [N142](N142-hung-stand-in.md): after 5 s the voter sends no Raft message. The tester's script then showed a gap of 0.7 s, in one run.

**Test.** `a_leader_whose_disk_hangs_is_not_ready_and_is_replaced`. **Cost.** As for N142.
