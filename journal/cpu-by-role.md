# Where a transaction's CPU goes, and what would not move

The aim was 180 µs in all at 40,000 tx/s, and 170,000 tx/s flat out, on 32 cores without AVX-512. **Both are missed.**

## The profile

734448e3 ran `tidewater.toml` at 40,000 for 15 s on a quiet machine, unchecked. These are µs a transaction, in the middle run of three.

| Role | In all | Of that | Floor |
|---|---|---|---|
| Gateways | 107 | Sockets and links 53, of which the kernel 17. Recovery and reading parts 41. Receipts 8. State 3 | 22 for recovery, and 6 for each full gateway to follow |
| Verifiers | 82 | Replay's threads 78 | 22 for recovery. Replay alone took 24 to 66 in its example, and decoding 5 |
| Builders | 64 | | |
| Log | 52 | The kernel 23. That is 10 ms, 40 messages and 90 wake-ups for each of 205 frames a second | 19, its cost flat out |
| Chain nodes | 45 | | 31, likewise |

Flat out, the roles and the generator took about 296 µs for each transaction served, which at 104,000 is 31 of the 32 cores. **So the cap is the machine's CPU, and no one stage.**
170,000 would allow 188 µs. Two recoveries, one replay, the builders (42), the chain nodes (31) and the generator (25) already take about 175, before any socket or log.

On a shared Zen 5, no function but the signatures' took over 5 µs in any of these roles, apart from the kernel's clearing of fresh pages in a short run. Allocating was about a tenth of user time, and copying 6%.

## What was tried

| Change | Gain alone | Kept |
|---|---|---|
| A profile-guided build for the machine's processor, trained on `every-kind.toml` with the built-in pool | 391, 350 and 349 µs became 331, 317 and 316. The p50 went from 26.4, 22.5 and 22.4 ms to 22.1, 21.1 and 21.1, and the p99 from 134, 65 and 67 to 58, 53 and 52 | As `deploy/tuned-build`. It takes 8 minutes instead of 3, and `cargo install` does not get it |
| Each thread's last freed blocks, kept in front of mimalloc | Switched every 200 ms in one run. The allocator's samples fell by 30%, but the cache misses mostly moved, and user time fell by 2% | No: "Try keeping each thread's last freed blocks in front of mimalloc" |
| Recovery with affine sums that share an inversion: 17% fewer multiplications | None. In batches of 32 on a shared Zen 5, AVX2 went from 27.3, 19.4 and 20.1 µs to 19.5, 23.9 and 24.0, and IFMA from 6.9, 6.8 and 6.4 to 8.2, 7.5 and 7.5. I had expected 14% | No: "Try affine sums that share an inversion in recovery" |
| A Bloom filter before each held slot's index | The probes fell from about 1.7 µs to 0.5, and were a tenth of a refusal | Yes |
| Raft's entries and proposals untagged | Tags were 1 to 3% of the log's profile. Not timed alone | Yes |
| Gateways read a frame before its commit | Not timed alone | Yes |
| The generator's refused nonces, by account | They were 7% of its profile under overload. Not timed alone | Yes |

The last four were never run on the quiet machine, alone or together.

Nodes end by being killed, so the counting build writes its counters through a mapped file. LLVM cannot do that for value profiles, so indirect calls are not tuned.

**A batch check in verifiers was not built.** It needs each sender's key, over a new link from every gateway, and batches of thousands, which a verifier's jobs are not.
The deleted batch took 4 to 6 µs with IFMA, so I estimate 9 with AVX2, against 22. That is 4% of the whole without AVX-512, and nothing with it.

## A gateway's capacity

`tests/gateway-bound` took a one-core gateway's capacity from its CPU time at 10,000 tx/s. That gave 7,751, but the gateway then served 21,297, because a busier one works in larger batches. The test now raises the rate until the gateway refuses, and takes its best second.
A true threefold overload leaves less for serving: on a crowded machine the gateway served 56% of its capacity, where the test asks for 50%.

## Single sends, and starting

`tests/clients/sends.bench.mjs` ran once against a debug build on a crowded machine. Cells are p50 / p99 in ms.

| | One sender | 32 in one Node.js process |
|---|---|---|
| `eth_sendRawTransaction` | 9.7 / 12 | 24 / 46 |
| `eth_sendRawTransactionSync` | 8.0 / 11 | 21 / 32 |
| viem's `sendTransactionSync` | 17 / 22 | 125 / 203 |
| viem's `sendTransaction`, then its wait | 23 / 32 | 136 / 199 |

None waits for a polling interval. I did not find out how much of the last column is the client's own thread.

A small cluster was ready in 2.5 s, and in 2.2 after a full stop. The worst gap was **a log node's start**, which read each frame's prefix in turn. With no archive it keeps every frame.
It now scans 16 segments at once, and reads ahead after a short record. With 200,000 records of 1.2 KB in the page cache, debug builds listened after 11.9, 14.5 and 13.7 s before, and 0.22, 0.12 and 0.22 s after. Large records and a cold disk were not timed.
