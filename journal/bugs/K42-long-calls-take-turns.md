# K42 and K43: of sixteen long calls to an idle cluster, at most one ran (fixed in part)

**Found by** model audits of promise 8. The design review gave the cause.

**Cause.** A call that reads thousands of cold keys needs a dozen runs, and each run joined the back of the side threads' queue. So all advanced together, and met the deadline together.
The queued runs of refused calls also went on, ahead of newer ones.

**Fix.** A contract's runs go in order of first admission, and newer calls cannot fill its room. A run leaves the queue if its call has not been offered for 200 ms.
For new transactions the engine has no deadline of its own any more, so a resend keeps its place and finds a finished result. That is how a call that takes longer than the deadline gets through (K43).

**Left.** Sixteen such calls are more than a second's work, so "within 1 s" and "none refused" cannot both hold. Those that miss the deadline are refused definitely (`known_k42_…`).

**Tests.** `long_calls_that_need_several_runs_finish_oldest_first` had 16 of 16 waiting after two thirds of the work without the fix.
`an_idle_engine_refuses_none_of_sixteen_long_calls` and `long_calls_that_are_no_longer_offered_…` failed too. The test that a call with no thread is refused now runs in a redo's order, the only one that still refuses.

**Cost.** None on the main path. A stream of long calls delays the youngest first.
