# N239: one client's long cold walks slowed another's call

**Found by** a model tester of the gateway's fixes. Beside one socket's 64 walks of 6,000 entries, another connection's walk of 600 took 15 s. Before [N235](N235-walks-starve-each-other.md)'s fix it took under 1 s.

**Cause.** One connection could hold all fifteen rooms for suspended calls. Waiters are woken in order of arrival, and a call with no room waits after every round.

**First fix.** A connection could hold twelve. On a busy machine the short walk then took 0.2 to 0.4 s, but two connections could still hold them all.

**Fix.** Past twelve in all, a call gets a room only if its connection has none, and past fourteen only if its address has none. Reads' turns are kept in the same way. One address can no longer fill them, though several can.

**Test.** `walks_leave_room_for_another_connections_and_any_number_of_connections_for_another_address`. Its case of two connections was an expected failure. It runs with the other request coming first and last. `known_n239_…` shows what is left: four addresses hold every room.

**Cost.** Busy connections together suspend three fewer calls at once.
