# N275: a takeover among other faults, or on slowed machines, takes over 2 s (open)

**Found by** the simulation, in 2 of about 200 seeds.

**Cause.** Seed 9 took 5.8 s: two of three voters were killed during the takeover, after the third had lost power, with slowed gateways. Seed 113 took 3.9 s: the standby lost its term within 0.12 s,
after a planted half call, while the log's leader was killed and the other builder was down. The 2 s leave no room for a second failure, or for a machine that is hundreds of times slower.
Pausing the builder and the log's leader together stayed within 2 s in 4 of 4 seeds.

**Attempts.** Seed 2 of `--provoke N275` was traced. With the builder and the log's leader both paused, a new leader came after 0.49 s, the epoch moved after 0.79 s, and both gateways were forwarding after 0.80 s.
The other 2.3 s passed in the new builder, which is 300 times slower than usual and is handed a surge. So no timer of the failover is at fault there, and none was changed.

**Test.** `known_n275_a_slowed_standby_takes_over_in_time`.

**Cost.** None.
