# K34: sends with no definite outcome after a gateway's partition

**Found by** the audits, as `silently-dropped`. A model reviewer of the design traced it to the generator.

**Cause.** `load` left a silent gateway, ignored its later refusal, recorded each refusal of a resend as unknown, and gave up after 10 s.

**Fix.** Each send keeps the gateways that still owe it an answer. A refusal removes one, and is definite when none is left. A gateway that gave code 4 owes an outcome
too, so resends go there: it refuses none while it holds the transaction. The generator gives up only if a connection was lost with an answer owed, and records the send as in doubt.
`check` excuses that only near a fault, times the first and the last attempt, and still wants a receipt if it ran. No system can do better, since nobody is left who could refuse the lost attempt.

**Rejected.** Taking code 4 for a lost attempt would have excused a live gateway that never decides.

**Tests.** `a_refusal_is_definite_once_a_silent_gateway_has_refused_too_however_late` and its two neighbours in `load`; `a_send_stays_in_doubt_only_if_a_fault_lost_it_and_its_attempts_were_timely`
and `a_refusal_that_ends_a_doubt_is_timed_and_binding` in `check`. The case `k34-no-definite-outcome` had 303 of 14,500 sends with no definite outcome before, and none after.

**Cost.** The generator resends for as long as a silent gateway owes an answer, not for 10 s. Histories have version 5.
