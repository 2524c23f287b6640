# N1603: one reorg with a competitor stopped a redo for good

- **Found by:** a model tester of the core.
- **Showed as:** a competitor drained a payment's sender, in a slot with four long calls. Nothing was sealed again.
- **Cause:** a call took the one reservation in a batch that was then discarded, and kept it from behind a call that needed it.
- **Fix:** that of [N1600](N1600-second-reorg-deadlocks-a-redo.md). The tester's case was then right in 10 rounds. It has no test of its own.
