# One loop for flow

This replaces the meters, allowances and shares of [overload.md](overload.md). The lanes described there stay.

## The problem

Four metered queues stood in series. Each waited 400 to 1,000 ms to tell a surge from a backlog, and served what it had accepted meanwhile however late.
In `surges/overload.toml` that was 11 s. Nothing had a deadline, and nothing saw the verifiers.

## Options

| Design | Result |
|---|---|
| A deadline alone | Not built. Every refusal comes at the deadline, after its signature has been paid for |
| A window of rate × a fixed end-to-end time | Not built. On paper, a path slower than that time shrinks the window to nothing. Estimating the base delay drifts up under lasting overload, and early nonces would need a notice each to give their places back |
| Stages report how long their lines take to drain, and the window moves by the error in that wait, as in FAST TCP | Kept |
| The same reports, with additive increase and multiplicative decrease | Built (eae2990), and removed |

Service is measured only while a line has a backlog, when it is capacity. So a stall, or a jump in load that fits, is not taken for overload, and no grace is
needed: a surge shows within three frames. The limit moves relative to what is in flight, so early nonces and a distant log cancel out.

The two controllers ran against the real pool and windows, three gateways and a model engine, on a simulated clock (`compare_controllers` at eae2990).
Both served 99% of capacity in the first 2 s and 100% after, with the same longest wait at onset: 370 ms at three times capacity and 550 ms at ten.

| Cost of a transaction, time to commit, load | Longest wait after 2 s, proportional | AIMD |
|---|---|---|
| 8 µs, 20 ms, 3x | 50 ms | 360 ms |
| 25 µs, 20 ms, 10x | 50 ms | 590 ms |
| 25 µs, 200 ms, 3x | 50 ms | 370 ms |
| 500 µs, 20 ms, 10x | 50 ms | 50 ms |
| 5 ms, 20 ms, 10x | 80 ms | 90 ms |

AIMD had one setting: eight places up or a fifth down in each 80 ms. We think that with large windows it stays under the target for so long that its limit
is lifted, and the onset repeats. Another rule for lifting might cure that. The proportional one needs no step size, since it scales with the measured rate.

## On real processes

Release builds on one 32-core virtual machine, one run each, every run checked. Its host withheld up to 8 cores, and unequally, so the rates say little and only
the large differences in waits count. The first four ran at the same time. The rest used Uniswap's bytecode and 300,000 users.

| Workload | Meters (d01ab9f) | Windows (eae2990) |
|---|---|---|
| `surges/overload.toml` | Slowest outcome 11.75 s; 7,730 violations | 712 ms; none. Refusals' p99 23 ms |
| `surges/storms.toml` | Slowest 811 ms; bystanders' p99 165 ms | 561 ms; 153 ms |
| `poison-in-redo.toml`, first receipt | 1.19 s | 1.01 s |
| `takeover-during-redo.toml`, first receipt | 1.41 s | 1.36 s |
| `overload.toml` with 10 s at 200,000, where the cores run out | 52,000 a second of the surge served; slowest 8.6 s; 546,009 violations | 67,000; 1.00 s; 2 violations, both seconds of slow refusals. Verifiers were 5 slots behind |
| `stampede.toml --seconds 20` | 32,000 swaps a second; bystanders' p99 77 ms | 26,800; 105 ms, with six times the CPU withheld |
| `long-calls.toml --seconds 10` | All served; verifiers 1 slot behind | **6% of bystanders refused;** verifiers 4 slots behind, in the same noisy spell |

The last two rows were not repeated, so a real loss in the stampede is not ruled out. `tidewater.toml` was not run.
`tests/gateway-bound` passed on a crowded machine, with refusals' p99 at 34 ms and the slowest outcome at 624 ms.

Then ec3091e ran scaled down, as a debug-profile build, at a load average of 50 to 90 on 32 cores. The last four had `--builder-threads 1`. One run each.

| Workload | Slowest outcome | Bystanders refused | Violations |
|---|---|---|---|
| `pile-up.toml --scale 0.05` | 8.9 s | 0.8% | None |
| `takeover-during-redo.toml` | 9.0 s | 2.7% | A takeover of 2.9 s, two seconds of slow refusals, and one outcome at 1.09 s |
| `bots.toml --scale 0.1 --seconds 15` | 905 ms | 2.1% | Slow refusals in the first second |
| `v3-rush.toml --scale 0.1 --seconds 20` | 1.20 s | 3.9% | The same, and 18 outcomes over 1 s |
| `long-calls.toml --scale 0.25 --seconds 15` | 1.04 s | 30% | None |
| `surges/overload.toml` | 1.23 s | 78%, and about a fifth of the calm spells' sends | One outcome over 1 s |

So where cores are short, what was served late is now refused, bystanders included. A cold builder's first second is the weakest moment. None of these has run on a quiet machine.

## What went wrong on the way

- **Long calls cost bystanders their places,** in the last row. Spread over 64 chains none of their lanes is heavy, so they stood in the common line when verifiers
  slowed the builder. They now share a line, and the pace cuts frames by gas. That has been shown only on the simulated clock.
- **Throttled transactions went to the front of their new line,** which made it last in, first out, and hid the oldest from the deadline.
- **A lane that needed a quarter of the builder was taken for a storm,** since it fell behind in the storm's first frames. A line now goes last once its wait is long, not once it has been behind for a while.
- **Pacing began in a new cluster,** whose empty first slots awaited verifiers that were still starting. Empty slots no longer count.
- **A deadline of 7 s near faults** kept the 10 s promise, and the simulation showed it breaking the 2.1 s limit on refusals. It is 1.7 s, and only a wait for a redo that will arrive in time is longer.
- **A resend that joined a pending transaction shared its refusal** at the deadline, though the gateway had just called it pending. The simulation found it. The resend now gets code 4.

## Order

A heavy lane used to get its own line at once, and so went last in every frame. It now keeps its place until the common line has been behind for 20 ms. That costs
bystanders about 30 ms, once, as a storm begins. A lane no longer depends on the function, and a line's offer is sorted by arrival, so a sender gains nothing by having an earlier transaction waiting.

## What is left

| | Before | Now |
|---|---|---|
| Controllers | 4 meters, token buckets, shares | Windows, a threshold for each socket, and the verifiers' pace |
| Queues that a transaction passes | 27 | 27 |
| Conditions that refuse a send | 27 | 26 |
| Durations in flow control | 11, in three crates | 14 in `Tuning`, and 5 beside their stages |

So the waits are bounded, and the path is no shorter. Frame pacing's timers, the outage rules and the long polls are untouched.

Verification is not held within three slots at a surge's onset. A slot's verdict comes only after its seal, so two or three heavy slots exist before anything
is known: in `crates/lanes/tests/pace.rs` the lag is at most 8, and 3 once settled. Capping each slot by past verdicts would withhold capacity at every rise in load.
