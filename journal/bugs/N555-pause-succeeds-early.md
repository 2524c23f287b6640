# N555: `pause` succeeded before it held

**Found by** a model tester of backups. With the builder frozen it exited 0, and waiting payments then executed.

**Cause.** After 10 s with no paused slot it only printed a note.

**Fix.** It fails, and says that the log keeps the pause.

**Test.** `pause_succeeds_only_once_it_holds`.

**Cost:** a script sees `pause` fail if no builder applies it within 10 s, though it may hold later. There is no extra work.
