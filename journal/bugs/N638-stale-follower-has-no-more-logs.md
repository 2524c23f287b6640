# N638: a stale follower said that there were no more logs

**Found by** a model tester, as a lead.

**How it showed.** A follower that was cut off gave `hasMore: false` from `flotilla_getLogsAfter`, for `latest` and for a `toBlock` that it had not reached. The manual promises -32002 at `latest`.

**Cause.** The method resolved its tags itself, and so missed the check that other reads make.

**Fix.** A stale follower refuses a range that ends at a tag of the head or past its newest block, or that starts at such a tag with no cursor. A current one still accepts a future `toBlock`, as gateways do, because programs follow the chain up to a fixed block. The reference now says what `hasMore` means then.

**Test.** "without its gateway it has no latest block…" in `follow.test.mjs`.

**Cost:** a follower that has not caught up within 10 s answers those ranges with -32002, and gives none of their logs. No format changes. Not timed.

**Without the fix.** With both checks taken out, the test failed: all three ranges got a page in place of -32002.
