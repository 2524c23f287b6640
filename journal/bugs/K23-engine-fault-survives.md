# K23: an engine fault outside programs survived a rejected record (fixed in part)

**The stall is closed:** a verifier that has been alone for 5 s can have a record dropped, but not its replacement.

**Found by** a model reviewer of the known limits.

**Cause.** A builder whose checked redo found its engine wrong only gave up programs, however often that happened.

**Fix.** At the second fault it executes serially, with the verifiers' machine, until it restarts.

**Test.** `an_engine_that_a_check_finds_wrong_is_replaced`. **Cost.** Such a builder serves about a tenth of the rate.

**Left.** A race that the redo does not meet again changes nothing. With two verifiers, one that is down still stalls a dispute (`known_k23_…`). The log cannot tell a wrong record from a wrong verifier on one's word,
and believing it would let one faulty verifier revoke every receipt, again and again.
