# N142: a stand-in with a hung disk counts as a copy (open)

**Found by** a model tester of takeover's fixes. With one node dead and another's disk hung, frames stay at two copies. Losing two more disks lost 5 to 7 of 50 final records.

**Cause.** `is_duty` counts a stand-in that is alive and has room, which needs no disk. Still to try: have the store report a write that has hung, as it reports a lack of room.

No fix has been tried.
