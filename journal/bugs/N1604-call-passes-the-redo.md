# N1604: a new call passed a redo, and read a value that a remaining transaction overwrote

- **Found by:** a model tester of the core.
- **Showed as:** one call of a frame sets a flag, and the next clears it. After a reorg the second waits for a cold key. A new call reads the flag as set, and is final between the two. No revoked result changes, and the order stays serial. It showed in 2 of 2 runs.
- **Cause:** frames list net writes, so the flag is owed only as read.
- **Fix:** while a redo is halfway through an abandoned frame, new transactions may not read an owed key that it has written there (`redo/halfway.rs`). A successor takes those keys from the open slot's frames. Loans end where abandoned frames do if they can, and a frame of new transactions joins them only there.
- **Cost:** a loan is smaller by half an abandoned frame, on average. A call that reads such a key waits for the end of its slot's redo.
- **Test:** `nothing_reads_what_one_call_of_a_frame_has_set_and_a_later_one_will_clear`, with and without a takeover.
