# N66: slow lookups of host names stopped the network

**Found by** a model tester of outside faults, with a resolver that took over 3 s.

**Cause.** Each attempt to connect began its own lookup, and dropped it when the attempt or its call ran out of time.

**Fix.** A peer has one lookup at a time, which outlives its caller. An attempt waits 100 ms for it, and then uses the addresses that were last found.

**Test.** `slow_lookups_of_a_host_cost_only_time`. **Cost.** After a host has moved, an attempt may go to its old address until the lookup ends. TLS refuses another node there.
