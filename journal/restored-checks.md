# Checks that were put back

A model that compared 0.3.0 with 0.4.0 listed 19 places where a judge, test or limit had become less strict.

| What was loose | Now |
|---|---|
| A fee change or a pause widened limits for 10 s, and a pause left its whole window unjudged. | Neither widens anything. Only sends that meet a pause are left out, and the rest of their window is scaled up to stand for it. |
| Takeovers from starved and stopped builders were not timed in the simulation. | They are. |
| Under `--share`, other shares' transactions were taken not to have read the time. | The share with the history replays every slot that has a redone transaction. Having shares hand in each reader of the time was rejected, since every swap is one. |
| `always-on.toml` had 7 strictly judged seconds after its faults. | It has 17. |
| The generator obeyed `retryAfterMs` for lookups. | It asks again after 20 ms. |
| A restore's test waited for the archive before it stopped. | It stops plainly. That shows [N610](bugs/N610-stop-leaves-a-gap.md). |
| Any failure counted as showing a known issue of size. | Each names its sign. They still need 128 cores, so CI runs none. |

`tests/known-cases` ran the finders' reproductions of open bugs as expected failures. Its first form counted exit codes, and took six scripts that had crashed for six bugs. It went once each of its bugs was fixed or had a test of its own.

The first exemption for pauses let a run pass that executed nothing, or that was dead until a last pause. The ending is now judged by what came before that pause, and no pause excuses a whole run.

## Promises that 0.4.0 stopped stating

These have a test that passes, and are stated again.

| Promise | Test |
|---|---|
| Sends go on with no full gateway. | `it_reads_its_writes_while_one_full_gateway_is_left_and_sends_without_any` |
| A revocation ends open connections. | `a_revoked_key_loses_its_open_calls_and_tunnels_at_either_end_and_opens_no_more` |
| A missing share fails a check. | `a_share_that_is_missing_short_or_of_other_records_does_not_pass` |
| Every violation is planted. | `every_violation_is_documented_and_planted` |
| Alerts' series are there from the start. | `a_fresh_cluster_has_every_series_that_alerts_name_and_every_metric_has_help` |
| Every gateway counts the same `revisions`. | `a_restarted_gateway_counts_every_revoked_receipt` |
| A relayer cannot starve one leg of a smart account. | "one leg of a Safe's payment cannot be sent alone, and none twice" |
| Overridden code replaces a precompile. | "overridden code runs in place of a precompile or the system contract" |
| `up` is `ready` once it takes transactions. | Every cluster test sends at once. |

These were confirmed only by reading, and are stated again: a resend's same receipt, the other queues' sixth, a whole range of logs or an error, no slot rejected for size or time, and a stall after six slots and 5 s.

The bound of 2^-128 for a false signature described batch checks, which recovery in blinded lanes has replaced.

## Later

| What was loose | Now |
|---|---|
| The upgrade test stopped nodes with SIGTERM under a light load, and waited for `status` to be right. | The old test is back beside it, in `held_rules.rs`: kills, every kind of transaction, and a `status` that is right at once. |
| The test of alerts' series dropped their labels. | It demands each reason. That showed that a new gateway lacked them, and it now has them. |
| The election test left out syncs of 2 s. | Not restored: about 1 seed in 200 takes over 30 s. [N157](bugs/N157-slow-disks-elect-nobody.md) has the cause, and an expected failure at 2 s. |
| Idle connections were no longer counted in a gateway's 1 GiB. | Not restored, since that would allow only a third of the promised 65,536. A test bounds each one's memory, and the manual counts them. It was [restored later](bugs/K19-gateway-memory.md). |
