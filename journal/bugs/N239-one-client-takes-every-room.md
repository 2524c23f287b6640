# N239: one client's long cold walks slow another's call (open)

**Found by** a model tester of the gateway's fixes. Beside one socket's 64 walks of 6,000 entries, another connection's walk of 600 took 15 s. Before [N235](N235-walks-starve-each-other.md)'s fix it took under 1 s.

**Cause.** One connection can hold all fifteen rooms for suspended calls. Waiters are woken in order of arrival, and a call with no room waits after every round.

**Not fixed.** No fix was tried. The rooms should be shared by address and connection, as the workers are. N235's fix stays, since without it all such walks time out.

**Test.** `known_n239_one_clients_walks_leave_room_for_anothers` is expected to fail.
