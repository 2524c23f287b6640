# N1604: a new call passes a redo, and reads a value that a remaining transaction overwrites (open)

- **Found by:** a model tester of the core.
- **Showed as:** one call of a frame sets a flag, and the next clears it. After a reorg the second waits for a cold key. A new call reads the flag as set, and is final between the two. No revoked result changes, and the order stays serial. It showed in 2 of 2 runs.
- **Cause:** frames list net writes, so the flag is owed only as read (`redo/survey.rs` and `redo/owed.rs` in the builder).
- **The fix to try:** when a redo's frame ends inside an abandoned one, owe its writes as written until that one's end.
- **Test:** none. Both calls must share a frame, and the new call must come while the redo waits between them.
