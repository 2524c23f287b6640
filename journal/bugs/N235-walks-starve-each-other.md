# N235: many long cold walks at once all timed out

**Found by** a model tester of the gateway's fixes. Of 64 calls that each walk 1,500 cold entries, none was answered in 20 s. Fifteen take 2.5 s.

**Cause.** There is memory to [suspend](N167-suspended-calls-evict.md) fifteen. The rest ran again from the start for each key, and every step of a suspended call waited behind those runs.

**Fix.** While other calls are suspended, one that has no room waits after each round for one to end, but no longer than it has run so far. So a short walk hardly waits, and a long one nearly stops.
All 64 were then answered, in 18 s on a busy machine. More than a gateway can do in 20 s still time out.

**Rejected.** A plain queue for the room would let fifteen long walks stop every short one.

**Test.** `a_call_with_no_room_gives_way_only_to_suspended_ones_…`. The flood depends on the machine's speed, so it is not a test.

**Cost.** A walk that gets no room takes longer while others are suspended.
