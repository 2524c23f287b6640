# Losing a zone

`plan` already spread every role and copy over the zones. Nothing had yet lost one under load, or timed distant ones.

## Method

```sh
tests/hosts/run.py target/release/flotilla --zones-ms 2 --rate 40000 --users 500000 --seconds 36 --faults power_loss:zone_of_builder
```

That is twelve test hosts on one 32-core machine, at 3024c5c3, with no archive, the built-in pools, and links of 35 MB/s. The zone loses power for 3 s. Clients are halfway between the zones, so each wait includes half a round trip. In every run the builder and the log's leader were in the lost zone, with one of the two gateways and one of the three verifiers. Each row is one run.

| Round trip | tx/s | Median, p99 at 20 to 30 s | First new receipt | Refused | `check` |
|---|---|---|---|---|---|
| 2 ms | 5,000 | 26, 47 ms | 1.13 s | 0 | Clean |
| 2 ms | 40,000 | 74, 163 ms | 1.11 s | 2.8% | Clean |
| 2 ms | 40,000 | 153, 377 ms | 1.27 s | 4.4% | Clean |
| 30 ms | 5,000 | 162, 205 ms | 1.35 s | 0.01% | Clean |
| 30 ms | 40,000 | 244, 448 ms | 1.48 s | 3.4% | 3,080 outcomes over their limit |
| 30 ms | 40,000 | 263, 587 ms | 1.73 s | 9.1% | 405 outcomes over their limit |

No run revoked a receipt or left one unfinal.

## What it shows

- Sends go on within 2 s at either distance. The slowest in the second of the loss waited longer: p99 was 1.3 to 2.2 s at 2 ms, and 2.0 to 3.0 s at 30 ms.
- **30 ms between zones costs about 135 ms a receipt,** or nearly five round trips in series. So a p99 of 100 ms is out of reach at any rate. Jumping from idle to 40,000 tx/s also had about 30% refused for two seconds, and the late outcomes that were printed are from then.
- Three of the four runs at 40,000 tx/s refused sends for `verification` some 5 to 10 s after the loss. [The causes](stalls-of-verification.md) were found later.

The machine's cores waited 140 to 380 s in all for its host in each run at 40,000 tx/s. So those waits are upper bounds, and only the rows at 5,000 isolate the distance.
