# N1840: a seed of the log's simulation could take another course

- **Found by:** a model that was fixing N1670, whose change gave the seeds other runs.
- **Showed as:** `a_seed_repeats_its_run_exactly` failed. One seed differed in 2 of about 60 runs. Of the storms' seeds 0 to 59, each run twice, three (8, 15 and 29) differed in the times, ends or methods of their requests, and all 60 in their bytes.
- **Cause:** only the dice and Tokio were seeded. Boots, tickets, nonces, salts, `roster`'s shuffle, the keys of hash maps and the time in `unused_branch` came from the machine. By reading, one way from there to another course is that their encodings vary in length, which decides whether a journal's segment has zeros to truncate, which rolls the dice. Which source moved those three seeds was not traced.
- **Fix:** in test code only. Each run has a new thread, on which `tests/simulation/os.rs` replaces the C library's `getrandom` and wall clock. A run fails if it starts a blocking thread, which would race with it. After that, those 60 seeds each gave one digest in six runs, in three processes: alone, among 4 threads and among 11.
- **Not chosen:** truncation that rolls no dice closes only one way. `flotilla-sim` replaces the same functions, but for a whole process and with a kernel behind them, so its code is not shared.
- **Left:** `std::time::Instant` and `foldhash`, which seeds itself from addresses, are still the machine's. No run was seen to depend on them.
- **Cost:** a thread for each run. Some seeds have other runs than before, and all 139 tests passed with them.
- **Tests:** `a_seed_repeats_its_run_exactly`, whose digest now covers the bytes of requests and disks, and `a_seed_decides_the_random_numbers_the_order_of_hash_maps_and_the_time_of_day`. Both fail with the seeding of `os.rs` turned off.
