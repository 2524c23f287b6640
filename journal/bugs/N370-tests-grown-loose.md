# N370 to N375: the judge and the tests excused more than the promises allow

**Found by** model checkers that compared the tests before and after the fixes for 0.3.0. Each excuse had been added to end a false alarm, and was wider than its cause. None is known to have hidden a bug but N373's.

| Id | It excused | Now | Test |
|---|---|---|---|
| N370 | A send in doubt near any fault, with its middle attempts untimed | A fault must be able to have closed that gateway's socket. `load` records every such loss, and each attempt is timed. | `a_send_stays_in_doubt_only_if_…`, twice |
| N371 | A missed reorg in a lapse that began near any fault, however long it was | The same rule for the socket, and clients saw the old branch no later than 10 s after such a fault or an outage. | `a_reorg_needs_no_notice_only_if_…` |
| N372 | With two half calls, any far chain, and any probe sent before the reorg | One frame and one chain for each, from when it was planted. | `two_planted_half_calls_excuse_two_frames_…` |
| N373 | A resend's refusal, if that gateway had given a hash. A refusal after a hash was untimed, and needed no time to retry. | The pending copy's refusal must show by the next poll. Such a refusal is judged as any other. A `refused` status had no `retryAfterMs`, so the gateway now gives it. | `a_hash_excuses_a_resends_refusal_…`, `a_refusal_after_a_hash_is_…` in `check` and `load`, `a_status_that_was_refused_for_load_…` |
| N374 | In the simulation, K44 covered any delay and a missing receipt, and N275 any delay with any second fault | The answer must come, within its limit from the end of the slowness and of the faults that follow on it. A verifier's fault excuses no takeover. | `k44_excuses_only_…`, `n275_excuses_a_takeover_only_…` |
| N375 | In cluster tests, three resends of every send, for five reasons. The demo resent silently, and the solo test took a refusal at any time. | One resend, for `execution`, `cold_reads` or `shard_unavailable`, and of one send in twenty. The demo prints each refusal, and its test allows one. A solo's refusal must wait for the deadline. | `only_a_rare_stall_is_a_reason_to_send_again` |

**Kept, and why.**

- `shard_unavailable` needs no fault: the builder gives it if the host stalls while one read is out.
- The heavy calls' test still resends three times, though for at most a quarter of its calls. With one resend it failed 2 of 2 runs on shared cores, where a call outlasts several deadlines (K42). With four cores to itself it needed none.
- A gateway that only sends closes its sockets when it turns to another full one, so faults of log and chain nodes count for it.

**A model checker who wrote none of it** read these changes, and ran nothing. The probes, resends, refusals after a hash and the simulation are at least as strict as at d83d4f6. Sends in doubt and lapses are looser only where no right system can do better.
The cluster harness, the heavy calls' test, the demo and the solo test still allow refusals at the deadline, which did not exist then. Two excuses are a little wider than their cause: two log faults that are 9 s apart, and K44's wait for a send behind a gap.
On its advice, a resend for `cold_reads` is again allowed once for every send, as it was then.

**Failed attempt.** Counting K44's limit from the surge's end alone failed seed 9, where refusals took 4.8 s as faults hit the builders and all three voters just after the surge.

**Cost.** `check` keeps 24 bytes for each answer that is no outcome. A history from before this change does not show a loss after a gateway's silence, so such a send in doubt counts as dropped.
