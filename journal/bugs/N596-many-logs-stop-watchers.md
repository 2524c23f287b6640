# N596: one block of small logs stopped deposit watchers

**Found by** a model tester of limits. After a block of 39 million empty logs, none of eight watchers had its deposit within 300 s.

**Cause.** A page ended only when matching logs filled it, so one job searched the whole block, for longer than viem waits. So did the job that summarizes a stored block. Every search unpacked every log again, and went on after its client had left.

**Fix.**

- A page also ends after 131,072 logs, and a poll whose time is up ends inside the block.
- A part with over 1,024 logs gets a summary when it is first unpacked, so other searches skip it.
- A slot of over two million logs is not summarized by block, and ends a batch of stored slots.
- Finding a part's frame no longer reads its entries.
- An HTTP read ends when its client closes.

A client that only half closes looks like one that has left. It does so at once, though, so a close within the request's first second ends nothing. Sending an interim response to draw a reset was rejected, since not all clients expect one.

**Tests.** `a_page_ends_after_many_logs_that_do_not_match_and_a_later_search_skips_them` and `a_request_is_abandoned_by_a_later_close_but_not_by_a_half_close`. In `memory.test.mjs`, "reads over HTTP stop when their client gives up" found them running for 198 s before the fix. The eight watchers now have their deposits after 1 s.

**Cost.** Up to 128 MiB of summaries, and a timer for each HTTP request that waits.
