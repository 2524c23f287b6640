# The baseline

Tag `baseline`, commit `f20d9f4ff44b`: the first version in which every role ran as a process and `bench` passed its check.
Execution is serial. Later versions are measured against it.

## Its rate

`flotilla bench workloads/tidewater.toml --uniswap … --seed RANDOM`, release build, 2 million users, every role and the generator on
one otherwise idle 32-core AMD EPYC virtual machine. No run had a violation.

| Offered | Seconds | Final tx/s | Worst p99 of a class in 10 s, after warm-up |
|---|---|---|---|
| 5,000 | 40 | 4,997 | 64 ms |
| **7,500** | 40 | **7,495** | **66 ms** |
| 10,000 (500,000 users) | 40 | 9,818; 1.3% refused | 198 ms |
| 25,000 | 45 | 11,328 | refusals |
| 40,000 | 30 to 45 | 9,939, 10,128, 10,249, 11,309 | refusals |

**Its highest rate within the conditions is 7,500 tx/s, and it saturates at 10,000 to 11,300.** These runs are far shorter than the
ten minutes that the main number asks for.

## Its profile

CPU per final transaction at 10,000 tx/s, summed over each role's nodes:

| Builders | Gateways | Verifiers | Log | Chain nodes | Generator |
|---|---|---|---|---|---|
| 180 µs | 183 µs | 157 µs | 101 µs | 101 µs | 41 µs |

A record took 601 bytes a transaction, and witnesses 787. In a verifier, `perf` put about 40% of the time in signature recovery.

## What we had guessed

The early spikes put the serial mix near 20 µs a transaction, so we expected the baseline near 40,000. It reached a quarter of that.

- The spikes used warm state. Here most transactions miss the cache at least once, and each miss costs a throwaway run.
- The serial engine alone, on 2 million users, later measured 27,000 tx/s and not 50,000.
- Frames went out as little as 1 ms apart, and every node pays for each.

So a gain over this baseline is not all the parallel engine's. [The builder in a cluster](builder-in-a-cluster.md) follows the steps.

Its data directories do not open in later commits: the order of a part's fields changed before the first release.
