# Forecasting counters

This follows [scheduling](scheduling.md), which left `mint` at 0.9 times stock revm and `launchpad` at 0.6.

## The yardstick

Both sides run the same transactions from the same state, in one process, with one allocator and one Keccak. Gas and success must agree. It is not quite like for like, and was left as it is:

- Revm's time includes writing to its database. The engine's ends at a sorted list of changes, which the benchmark applies untimed.
- Revm lists no reads, sorts nothing, keeps no receipts, and has only the keys in use in its maps.
- Revm runs once, before the passes. On a crowded machine its rate varied by 1.7 to one between runs.

## Problem

The committer ran every transaction, while seven cores had nothing to do. From `perf record`, in µs a transaction:

| The calling thread | `mint` | `launchpad` |
|---|---|---|
| Lookups in the state | 1.2 | 1.6 |
| Keccak | 1.2 | 3.0 |
| Waking other threads | 0.9 | 1.0 |
| The whole call | 7.5 | 14.5 |
| Stock revm | 6.4 | 8.3 to 10.2 |

## Options

| Option | Verdict |
|---|---|
| Workers hand the committer their hashes and lookups | Not built. By the profile it would about draw level, and a mint's dearest keys are those that a worker gets wrong. |
| A schedule | It was there. A chain that hops between cores ran `mint` at 56,000 to 71,000 tx/s, half the committer's rate. |
| **Forecast the values** | Built (`f713972`). A rehearsal gives each value's step, and sums of steps give the state that each transaction meets. |

Rehearsals always start from the state before the call. So the wrong keys that they write are those of the counter's first value, which only the first transaction uses.

## What went wrong

- **Waiting for earlier chunks' steps.** With other work on the cores, one thread that lost its core stopped all eight: `launchpad` stayed at 61,000 to 79,000 tx/s. Spinning first changed nothing.
  A thread now rehearses a late chunk itself.
- **Keeping a target forecast while that pays.** Dropped before it ran: whole programs are faster still, and would never be learned. The mark lapses, which costs one call in 65.

## Measurements

Eight cores of a crowded 32-core AMD EPYC VM (load average 16 to 55), three runs of each, with fresh seeds. The ranges cover the second and third passes.

```sh
taskset -c 24-31 target/release/examples/throughput workloads/real/mint.toml --transactions 60000 --passes 3 --warm
```

| | Thousand tx/s | Over revm in the same run | Committer, µs | All CPU, µs |
|---|---|---|---|---|
| `mint` before | 118 to 163 | 0.8 to 1.1 | 4.9 to 6.7 | 9 to 12 |
| `mint` at `f713972`, in turn with those | 265 to 355 | 1.3 to 2.1 | 1.0 to 1.6 | 15 to 17 |
| `mint` in the final form, more crowded | 228 to 275 | 1.2 to 2.0 | 1.4 to 2.0 | 17 to 19 |
| `launchpad` before | 68 to 74 | 0.6 to 0.7 | 11.6 to 12.7 | 18 to 22 |
| `launchpad` at `f713972`, in turn with those | 143 to 187 | 1.4 to 1.9 | 2.5 to 4.0 | 30 to 36 |
| `launchpad` in the final form, more crowded | 75 to 153 | 0.7 to 1.9, and five of six above 1.1 | 3.6 to 4.4 | 35 to 38 |

First passes, which learn, were at 0.8 to 1.7 times revm. The final form only puts off the trial of a schedule by a call, and its gain was lost in the noise.

## What is left

- **The floor still fails for a cheap transaction whose steps depend on the state,** if no whole program covers it: a bonding curve that also mints ids, say. It runs as in the rows for "before".
  A second rehearsal, on the first's sums, would serve a price that follows from a counter.
- A sender's transactions to other targets are not in the sums, and one that is left out spoils the rest of its call's forecasts. The committer reruns those.
- **Four books did not change.** With the same binary they ran at 92,000 to 224,000 tx/s as the machine's load moved. Their workers' samples are spread over lookups, the allocator and waking the committer.
- One book was level with revm on the crowded machine, before and after: 51,000 to 60,000 against 54,000 to 62,000.
