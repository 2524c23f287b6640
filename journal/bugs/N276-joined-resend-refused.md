# N276: a resend of a pending early nonce was definitely refused

**Found by** the simulation, as `known-refused` in seed 21, once `load` made plain sends. It was not shown on separate processes.

**Cause.** A resend joined the pending copy, and shared its code 6 when that copy's 5 s ran out. Promise 8 lets no gateway definitely refuse what it holds. Refusals for load already had that rule.

**Fix.** Such a resend gets code 4. The next one waits its own 5 s.

**Test.** `only_what_has_executed_is_already_known_and_nothing_that_may_is_refused`, whose row for this case had pinned code 6.

**Cost.** A client whose resend overlaps its first send learns of the gap only from that first one, or from a later resend.
