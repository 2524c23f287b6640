# 0.3.0 against 0.4.0 on one machine

`02d2c3d` and `2ac4565c` took turns on 32 AMD EPYC cores without IFMA, with 128 GiB, on a shared host. Each had three runs of its release
build, with no warm-up. Every load had a fresh seed and cluster, and each release used its own generator and check:

```sh
flotilla bench workloads/NAME.toml [--rate TPS] --seconds S --seed N --uniswap tests/node_modules
```

Cells give runs 1 / 2 / 3. Times are in ms. "None" means that over 1% were refused, so there is no p99. No send was left unanswered or
not final, and every violation was of promise 8.

- **Better:** the median wait fell by a third, flat out it serves a quarter more, and three failures refuse nothing.
- **Worse:** flat out, two runs had many slow outcomes. After a reorg the first receipt comes later. At 40,000, builders and log nodes take about a quarter and a fifth more CPU.
- **The same:** `bots.toml` gets 37,000 of 40,000, and breaks promise 8 in every run.

| Whole run | 0.3.0 | 0.4.0 |
|---|---|---|
| Wait for the host's CPUs, s | 28.8 / 3.2 / 3.1 | 3.0 / **43.3** / **26.0** |
| Wall time, s | 291 / 284 / 286 | 288 / 291 / 290 |

The host disturbed both of the runs that had many slow outcomes. It disturbed 0.3.0's first about as much, and that had one.

| `tidewater.toml`, 1,000 tx/s for 8 s | 0.3.0 | 0.4.0 |
|---|---|---|
| Seed | 9458 / 31670 / 8024 | 3159 / 31156 / 32452 |
| Violations; refused | 0; 0 | 0; 0 |
| Receipt p50 | 12.3 / 12.3 / 12.5 | 7.6 / 8.2 / 7.4 |
| Receipt p99 | 41 / 26 / 27 | 15 / 18 / 16 |

| `tidewater.toml`, 40,000 tx/s for 30 s | 0.3.0 | 0.4.0 |
|---|---|---|
| Seed | 1951 / 19169 / 21926 | 3771 / 15693 / 23409 |
| Final tx/s | 39,945 / 39,967 / 39,954 | 39,969 / 39,972 / 39,977 |
| Violations | 0 | 0 |
| Refused, all for `execution` | 416 / 0 / 323 | 0 / 291 / 0 |
| Receipt p50 | 32 / 31 / 32 | 19 / 21 / 20 |
| Receipt p99 | 70 / 68 / 81 | 71 / 69 / 59 |
| In the worst 10 s | 88 / 71 / 86 | 97 / 78 / 63 |

| `tidewater.toml`, 150,000 tx/s for 15 s | 0.3.0 | 0.4.0 |
|---|---|---|
| Seed | 26722 / 6829 / 3588 | 29395 / 23822 / 4991 |
| Final tx/s | 82,892 / 77,719 / 82,994 | 111,052 / 101,461 / 103,297 |
| Receipts in the worst second, thousands | 5 / 3 / 6 | 80 / 74 / 78 |
| In the last 5 s, thousands a second | 75 / 69 / 77 | 98 / 91 / 92 |
| `slow-outcome` | 1 / 1 / 0 | 0 / **799** / **57,180** |
| `slow-refusal` | 2 / 0 / 0 | 1 / 3 / 8 |
| Refused | 995,157 / 1,072,344 / 980,547 | 543,935 / 711,668 / 675,528 |
| Most often for | `verification` | `verification` / `execution` / `verification` |
| Receipt p50 | 565 / 570 / 434 | 238 / 332 / 440 |

| CPU in those three loads, µs a transaction, median run | 0.3.0 at 1,000; 40,000; 150,000 | 0.4.0 |
|---|---|---|
| Builders | 673; 54; 38 | 956; 67; 41 |
| Chain nodes | 325; 43; 32 | 371; 45; 31 |
| Gateways | 1,035; 128; 126 | 1,122; 108; 86 |
| Log nodes | 1,513; 41; 20 | 1,864; 49; 18 |
| Verifiers | 200; 91; 81 | 187; 82; 70 |
| The generator | 312; 30; 47 | 318; 31; 38 |

| `three-failures.toml`, 50 s | 0.3.0 | 0.4.0 |
|---|---|---|
| Seed | 5508 / 6026 / 3179 | 27402 / 10129 / 8343 |
| Final tx/s | 39,111 / 39,615 / 39,568 | 39,988 / 39,986 / 39,988 |
| `slow-refusal` | 2 / 0 / 0 | 0 / 0 / 0 |
| Refused, most for `redo_stalled` | 43,574 / 18,330 / 20,739 | 0 / 0 / 0 |
| Receipt p50 | 37 / 33 / 32 | 20 / 24 / 22 |
| Receipt p99 | None / 2,426 / None | 2,276 / 2,880 / 2,556 |
| Kill: first receipt | 471 / 459 / 514 | 479 / 479 / 480 |
| Kill: recovered | 821 / 821 / 881 | 660 / 721 / 780 |
| Reorg: revoked | 378,919 / 379,141 / 376,952 | 379,343 / 379,460 / 379,230 |
| Reorg: first receipt | 524 / 482 / 494 | **2,486** / **3,087** / 797 |
| Reorg: redone | 5,250 / 3,329 / 3,489 | 2,557 / 3,063 / 2,811 |
| Reorg: recovered | 7,118 / 5,336 / 4,291 | 3,298 / 4,308 / 3,747 |
| Pause: first receipt | 656 / 452 / 474 | 559 / 484 / 439 |
| Pause: recovered | 1,200 / 780 / 800 | 760 / 1,080 / 761 |

| `bots.toml`, 15 s | 0.3.0 | 0.4.0 |
|---|---|---|
| Seed | 17449 / 10743 / 4964 | 11443 / 19145 / 23619 |
| Final tx/s | 37,251 / 36,476 / 36,627 | 36,975 / 36,931 / 37,022 |
| `slow-refusal` | 1 / 1 / 1 | 1 / 3 / 2 |
| Refused, nearly all for `execution` | 40,116 / 51,703 / 46,005 | 44,461 / 45,215 / 44,006 |
| Receipt p50 | 51 / 53 / 51 | 29 / 29 / 28 |

In 0.4.0 the first second of `bots.toml` had 24,000 to 28,000 receipts, which is only a third of the shortfall. After that, every second
or third second fell to between 31,000 and 37,000. So the cold start is not the main cause, and that of the dips was not found.

These two ran the same way on another such machine. Rates are thousands of receipts a second. The host kept 0.4.0's second run waiting for 25 s, and the others for 1 to 3.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| **`v3-rush.toml`, 14 s:** seed | 3038 / 18710 / 11657 | 10200 / 10725 / 13813 |
| In the rush | 61 / 73 / 73 | 82 / 75 / 77 |
| `slow-refusal` | 0 / 1 / 0 | 0 / 0 / 0 |
| **`game-season.toml`, 12 s:** seed | 4324 / 11996 / 14453 | 28769 / 31816 / 23369 |
| First phase | 35 / 35 / 36 | 76 / 85 / 72 |
| Second | 86 / 83 / 82 | 83 / 87 / 89 |
| Third | 50 / 52 / 50 | 67 / 69 / 69 |
| Refused for cold reads | 26 / 84 / 24 | **4,159** / 0 / **11,697** |
| `slow-refusal` | 0 / 0 / 0 | **2** / 0 / **5** |

The game's slow refusals came in the two runs with many refusals for cold reads. Their cause was not looked for.
