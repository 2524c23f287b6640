# N636: the archive falls behind a slow store (open)

**Found by** a model tester of N610's fix, on an idle network with a mock bucket.

| Slot, GET and PUT, in ms | Slots behind after 80 s | Before that fix |
|---|---|---|
| 2,500, 60, 200 | 0 or 1 | |
| 2,500, 300, 1,200 | 11 | 2 |
| 500, 60, 200 | 33 and 46 | 2 to 4 |

**Cause.** One node writes in order, and each record waits in turn for the proof's reads and its own write. Each batch also waits for its last read-back.

**Not tried yet.** Prepare the next record during a write, and begin a batch before the last has been confirmed. N610's fix stays, since the gap that it closes loses final slots. There is no test but the finder's script.
