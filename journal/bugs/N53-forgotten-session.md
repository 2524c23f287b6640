# N53: a gateway that was away for ten minutes never sent again

**Found by** a model reviewer of the design, who paused one gateway for 612 s and restarted the other.

**Cause.** The builder forgot idle sessions, and then waited for the returning gateway's batch 0. **Fix.** Sessions last for the epoch.

**Test.** `a_session_goes_on_after_any_silence`. **Cost.** Each restart of a gateway leaves its uncollected refusals in memory until the epoch ends.
