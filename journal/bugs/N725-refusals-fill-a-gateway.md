# N725: at three times its capacity, a one-core gateway collapses

- **Found by:** `tests/gateway-bound`, on a processor with AVX-512 IFMA. There a served send is cheap, so three times the capacity is 77,000 a second, and a refusal at about 12 µs fills the core.
- **0.5.0 fails that test there too,** but mildly. Its release build, beside another run, served 42% of 18,793 a second, where the test demands half. It broke no promise. This build, quiet and with debug assertions, served 12% of 25,800, with 52,545 late outcomes. The two were not run at one rate.
- **Part of it is new.** [The screen](../final-refusals.md#screening-what-is-turned-away) makes each refusal wait, which costs a timer, a channel and a second look in the ledger. Removing its future for each hash was not enough.
- **The rest** is parsing, hashing and a large future for each send. Hashing alone takes 14% of the core. Handling sends in batches is the fix.
- **The test was looser meanwhile,** and allowed lateness at three times the capacity.
- **Fix:** [sends in batches](../send-batches.md). The test again demands every promise there.
