# Runtime threads, and cores of their own

A profile put 43% of the log's CPU at low rates in wake-ups and the runtime. Nodes had two to four tokio workers, and gateways up to eight.

Six variants of 967abea took turns on a quiet 32-core machine, three times each. Each ran `tidewater.toml` at 40,000 for 20 s with a fresh seed, unchecked. The waits are of the last 10 s. CPU includes the generator's 31 µs.

| Workers: log, chain, verifier, builder, gateway | Pinned | CPU, µs | The log's | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 4, 3, 4, 4, 8 (as it was) | No | 465, 440, 415 | 59, 53, 51 | 38, 36, 34 | 101, 84, 80 |
| 2, 1, 1, 2, 4 (**chosen**) | No | 420, 409, 403 | 48, 48, 47 | 32, 32, 30 | 89, 76, 68 |
| 1, 1, 1, 2, 2 | No | 400, 409, 402 | 40, 41, 41 | 32, 32, 30 | 78, 97, 84 |
| No pool for log and chain; 1, 1, 2 | No | 409, 381, 389 | 42, 37, 39 | 32, 30, 31 | 88, 75, 88 |
| 4, 3, 4, 4, 8 | Yes | 407, 418, 402 | 47, 49, 47 | 30, 30, 29 | 83, 81, 81 |
| 1, 1, 1, 2, 2 | Yes | 385, 388, 369 | 37, 38, 36 | 28, 28, 27 | 58, 54, 63 |

The machine sped up as the runs went on, so compare the columns' like places. The chosen row gains 3 to 10% of CPU and about 4 ms alone.

One worker for the log would save 7 µs more. It was not taken, because one long handler would then hold up Raft's heartbeats, and one thread would cap the log at high rates. Neither was measured.

Pinning gave builders 6 cores, each gateway 4, the log 4, chain nodes and verifiers 11, and the generator 3. With few workers it cuts the p99 by a third. `up` does not do it: those shares fit one workload at one rate, and several clusters on a machine would pick the same cores.
