# N1520: a builder whose clock was ahead refused the package's sends

- **Found by:** a model tester of wallets.
- **Showed as:** a standby that was 40 s ahead took over, and every send with the default expiry ended as `expired`.
- **Cause:** expiries were the one thing that the builder judged by its own wall clock.
- **Fix:** the pool and the redo's competing transactions use the voters' time, which the builder already has for timestamps. The pool takes it once a step.
- **Cost:** that time is late by the trip from the voters, so an expiry can come as much later. A block's timestamp still bounds it.
- **Tests:** `only_the_networks_time_judges_an_expiry` and `an_expiry_that_only_the_clock_has_passed_…`.
