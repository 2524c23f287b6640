# The tail of a cold read

## The problem

With 512 chain nodes on rented machines, a cold read took 9 ms at the median, 29 at the p99 and 46 at the p99.9. The bare round trip was 2 ms, and the read itself 0.15. Over half of all transactions wait for one.

- A late answer was asked for again only after three times the mean wait, and then through a relay. So it took four round trips.
- One relay had all of a group's reads, about 2,000 calls a second on one core. When it stalled, it held up the group's whole window.
- A relay's own answer started its linger a round trip before any other could come. The rest then needed a second request.
- The copy that a builder read from also sent half of its shard's witnesses. A hot shard's takes about 200 ms on a 35 MB/s link (derived).

## What each change gains

The figures are from a model in `crates/view/tests/relays.rs`: the real reader and relays on a paused clock, with 46,000 keys a second. A message takes 1 ms and a random extra, and each node stalls for 1.5% of the time, for 30 ms on average. I chose those before seeing this run, and the first row is close to it. The model has no CPU, disks or witnesses. Each row is one run, and runs differ by about 2 ms in the tail.

| | p50 | p99 | p99.8 | The builder's requests a second |
|---|---|---|---|---|
| None of the next three | 12 | 33 | 47 | 6,900 |
| Only: a relay's own answer waits for the others | 11 | 32 | 42 | 4,700 |
| Only: a request goes to the first of three relays that is free | 12 | 26 | 42 | 6,800 |
| Only: the slowest 3% are also asked of another copy, directly | 12 | 21 | 24 | 7,400 |
| **All three** | **11** | **18** | **21** | **5,300** |
| None, on links twice as slow | 20 | 54 | 75 | 8,100 |
| All three, on those | 17 | 36 | 45 | 7,600 |

The hedge's threshold is a running quantile, so a slower network gets no more hedges. They share the budget of 1,000 repeats a second.

A linger of 3 ms instead of 2 saved 7% of the requests at the same waits, and 10% on the slow links. So an answer now lingers for as long as it took, from 2 to 6 ms.

One copy of a shard now serves builders, and another serves witnesses and blocks. **That is not measured.** My first rule, the first copy and the last, put all reads in half of the groups when copies were far apart in the placement. An existing test caught it.

## What was not done

| Option | Why not |
|---|---|
| Gather for 3 ms instead of 4 | The same waits, for 27% more requests. With 6 ms, chain nodes get 14% fewer calls and every wait grows by 1 or 2 ms. |
| Six requests in flight instead of four | Nothing, or 5 ms of the p99.8 on the slow links. A gateway's lone reads would join later. |
| A hedged request gives up its place in the window | The p99.8 on the slow links rose from 45 to 54. |
| No relays, so one round trip | On paper, 256 owners at 12,000 requests a second must gather for 21 ms. |
| Owners answer the builder directly | On paper, it saves half a round trip and costs the builder 30,000 packets a second. |

The median is near this design's floor: half a gather, two round trips and the linger. Both copies of the shard that stores a block still download it at once, so a hot chain needs enough shards.
