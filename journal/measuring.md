# How load is generated and measured

All figures here were measured on the shared 32-core machine with the optimised dev profile, while other builds and tests ran
(load average 35 to 160). CPU times are therefore on the high side, and wall times say little.

## The problem

The main number is a rate that holds under a p99 limit. Three things can make such a number false: a generator that slows
down with the system, a generator that costs so much that it starves the cluster it shares a machine with, and a report that
forgets the sends that went badly.

## Open loop, and one schedule

Transaction `n` is due at `n / rate`, whatever happened to the earlier ones, and every wait runs from that moment. A refused or
unanswered send is infinitely slow, so 1% of refusals makes the p99 `never` instead of improving it. The first Tidewater run shows
why: 12% were refused and the median of the rest looked fine. The generator's own lateness is reported beside the waits
(`send_lag_ms`), so a reader can tell whose fault a bad figure is.

Nonces force all of a sender's transactions through one place. Options for splitting a Zipf population over threads and machines:

| Option | Verdict |
|---|---|
| One thread draws and hands out turns | A queue and a wake-up for each transaction, and it cannot span machines. Not built. |
| Each lane draws from its own users at `rate / lanes` | Wrong skew: the top user alone has about 1% of the traffic, so lanes differ in weight. Not built. |
| Every lane draws the whole schedule and keeps its own users | Kept. Drawing is about 2% of the generator's profile with two lanes, and grows with the lane count. The workload is the same for any number of threads or machines, and a test holds it to that. |

## Signing

`cargo run --release -p flotilla-load --example generate -- workloads/tidewater.toml`, CPU time:

| | libsecp256k1, through its Rust crate | Consecutive scalars, batch inversion |
|---|---|---|
| One user's key | 50 µs (public key only) | 2.2 µs (address and chains too) |
| One signature | 56 µs | 1.6 µs |

At 56 µs, signing alone would take 2.2 cores at 40,000 tx/s, and 2 million users would cost each chain node 100 CPU seconds.
Users' secret keys are consecutive numbers, so each public key is one point addition. The same trick gives the ECDSA nonces.
The signatures are ordinary, and the tests recover every one with libsecp256k1. They do give the key away, which costs nothing
here, since the keys follow from the seed anyway.

I rejected something cheaper still: one fixed nonce for all signatures. Every `r` would be equal, records would compress by 32 bytes
a transaction, and the bytes figure would be false. For the same reason trade amounts have their low bits filled at random; a
float leaves them zero. Signing ahead of time was not an option, because slippage limits follow prices from receipts.

A whole transaction takes 5.1 µs to compose and sign, and is 434 bytes on average.

## The generator alone

Against stand-in gateways (a throwaway Node script that returned receipts of realistic size every 10 ms), Tidewater mix, 10 s:

| Offered | Threads | CPU a transaction | Send lag p99 | Note |
|---|---|---|---|---|
| 40,000 | 2 | 28 µs (1.1 cores) | 1.5 ms | |
| 200,000 | 8 | 17 µs | 1.2 s | Four stand-ins, which managed only 125,000. |
| 200,000 | 8 | 23 µs (4.6 cores) | 1.1 s | Eight stand-ins. All sent and answered in time to give 199,680 a second. |

I had guessed that 25,000 a thread was comfortable. On a busy machine, at 57% of a core on average, it was not, so the default is now
15,000. I have not repeated the 200,000 run with it. The largest cost is not signing but JSON: receipts are 1.3 to 5 KB, and
scanning them is about a fifth of the profile. They are scanned twice (envelope, then result), which is the next thing to cut.
The history takes 71 bytes a transaction on disk with those stand-ins, whose receipts compress better than real ones.

## Finality and revocations without polling each transaction

Polling 40,000 statuses a second would be a second workload. A block's hash names its slot and branch, so one `flotilla_getSlot` for each
final slot settles every receipt in it. A reorg notice revokes every held receipt past the fork, and finality on another branch catches a
notice that was missed. New outcomes are fetched by hash, oldest first, in a window that grows with answers and shrinks with
misses. Sending the bytes again would have been simpler, but would put 300,000 duplicates in front of the builder during the
very recovery that is being timed.

## Genesis

An allowance for each spender would make 7 keys for each user on each trading chain, and tokens on all five of a user's chains would
make that 42 a user. The swap desk and payment contract are token operators instead, and a user's other chains hold only native coin, which
gives 14 (28 million keys for Tidewater, produced at 0.29 µs each). The router allowance stays, so a swap's reads are those of a real one.
Payments do not update a per-chain `totalSupply`; a token that did would give every chain one more contended slot.

Cold state is a contract's slots `0..N`, so it needs no Keccak. A cold transaction keeps its kind and gains a first leg that rewrites one
slot, and reverts if that reads as zero. Replacing 2% of the mix with a separate kind would have cut the hot pool's share to 19.6%.

## What went wrong

- **The reader accused the gateways falsely.** It read by number up to the newest final slot plus four, assuming that this was sealed.
  After a reorg it is the open slot, and the checker reported wrong reads. It now takes the range from the gateway's head, and drops numbered
  reads if the branch changed meanwhile.
- **The poison fault hid its own recovery.** The dead builder was restarted only once the poison had an answer, which took 30 s when both
  builders had died of it.
- **Asking after revoked transactions was itself a load.** The first version kept 1,024 requests out and paused 20 ms after a miss, which
  allows 50,000 useless requests a second for as long as the redo lasts. In a reorg of 85,000 transactions the generator's send lag reached
  356 ms (p99) and its CPU 88 µs a transaction, against 12 ms and 50 µs without faults. The window now shrinks to 32. I cannot say how much
  of that lag the asking caused: a run with no reorg showed 293 ms at load average 70, and I have not repeated the large reorg since.
- **`final_tps` over the length of the load** would equal the offered rate for any backlog that drains afterwards. It now divides by the
  time of the last receipt, or of the last finality less 15 s, if either is later.
- **Six clusters at once, beside compilers,** gave waits of seconds at 500 tx/s and takeovers past 2 s. The poison workload's gap was 2.2 s
  at load average 119, which the checker rightly called a violation, and 0.5 s when run alone at load average 35. Recovery times mean
  something only on a quiet machine.
