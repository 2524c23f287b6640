# N138: queued proofs shut out reads

**Found by** a model tester of the gateway's fixes. 128 connections that asked for `finalized` proofs got most of another address's reads refused.

**Cause.** A proof holds 256 turns while it queues at a chain node. The last quarter of the turns was open to any connection with one read, so 64
connections took them all. Any slow read could do the same.

**Fix.** Turns are counted by address. One that holds as many as are free cannot have the last sixteenth, and must leave room for eight more reads of
the same weight. So other addresses are served, and so are lighter reads from behind the same proxy.

**Test.** `connections_with_one_read_each_leave_room_for_lighter_reads_and_other_addresses`.

**Cost.** A lock and a map in place of a semaphore. One address can have 52 proofs in progress, not 64.
