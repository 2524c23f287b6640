# N239: one client's long cold walks slow another's call (fixed in part)

**Found by** a model tester of the gateway's fixes. Beside one socket's 64 walks of 6,000 entries, another connection's walk of 600 took 15 s. Before [N235](N235-walks-starve-each-other.md)'s fix it took under 1 s.

**Cause.** One connection could hold all fifteen rooms for suspended calls. Waiters are woken in order of arrival, and a call with no room waits after every round.

**Fix.** A connection may hold twelve. On a busy machine the short walk then took 0.2 to 0.4 s, where it had timed out.

**What is left.** Two connections can still hold them all. The rooms should be shared by address and connection, as the workers are.

**Tests.** `one_connections_walks_leave_room_for_anothers` failed before the fix. `known_n239_two_connections_walks_leave_room_for_anothers` is expected to fail.

**Cost.** One connection suspends three fewer calls at once.
