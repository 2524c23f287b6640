# N337: the network stopped while its clocks were half corrected

**Found by** a model tester of the core. All clocks were an hour fast, and the voters' and builders' were put right first, so no time had a majority. Nothing was sealed, and 1,374 epochs passed in 35 s.

**Cause.** With no time from the clocks, the builder counted on from the old one. That skipped the cap at the latest voter's clock, so the log refused every seal.

**Fix.** The timekeeper counts on itself, and caps that time like any other.

**Test.** `a_disputed_time_is_no_later_than_the_voters_would_take`. It fails without the fix. The tester's script now has 50 of 50 sends served.

**Cost.** None.
