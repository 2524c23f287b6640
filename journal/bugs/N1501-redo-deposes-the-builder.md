# N1501: a redo's overlapping frames deposed a healthy builder

- **Found by:** a model tester of the core.
- **Showed as:** a sale opens, and 5,000 claims follow in that slot. After a reorg the builder stopped its heartbeats while it redid them, and a standby took over.
- **Cause:** seven frames were drafted before the sale opened, so each claim was worked out in the turn. Health counts from the start of the oldest frame that is out, and programs gave no pulse.
- **Fix:** the engine beats its pulse for each chunk that it commits, and during any run that may take 20 ms.
- **Cost:** one atomic addition for 16 transactions. Slices and hops still have no deadline in strict order.
- **Test:** `a_frame_that_commits_shows_that_the_builder_is_not_stuck`.
