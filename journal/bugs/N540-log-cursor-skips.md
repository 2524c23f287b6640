# N540: the log cursor skipped and repeated final logs

**Found by** a model tester of stored state and history.

**How it showed.** At `/any`, `flotilla_getLogsAfter` missed up to a quarter of 40,000 final logs with no error, and repeated thousands after a change of gateway. A paused subscriber of `flotilla_executedLogs` missed some too.

**Cause.** A place inside a frame was a count of the logs on the chains that had been fetched. A cache of summaries decides which are fetched, and the first page fills it.

**Fix.** A cursor of several chains names an entry, by rank and chain, and counts only within that. Polls, subscriptions and cohorts share the one function that does this. Tokens between frames, and those of one chain, keep 0.4.0's bytes, so they pass both ways during an upgrade. A token with an entry has it at the end, which 0.4.0 refuses and so cannot misread. One that 0.4.0 made inside a frame of several chains is refused, with a cursor for the start of its block.

| Option | Why it lost |
|---|---|
| Always fetch every chain, and keep the count | One matching log could cost a fetch of 512 MiB. Old tokens would silently repeat logs, which credits a deposit twice. |
| Count only matching logs | A cohort has one cursor for many filters. |

**Tests.** `tiny_pages_from_nodes_that_fetch_different_chains_add_up_to_one_scan` has 500 seeds, with removals. In `large-slots.test.mjs`, 0.4.0 gives 25,000 of 30,000 logs.

**Cost.** Two binary searches for each page.
