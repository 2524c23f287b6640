# Feeds for many users, and history for anyone

## Feeds

Each live subscription woke at every frame and read all its logs, so a gateway allowed 1,024. At about 100,000 logs a second, 100,000 such subscriptions would need 10^10 comparisons a second. The necessary work is one decoding for each log and one write for each match: by estimate, about one core at 40,000 tx/s.

An index that only wakes subscriptions was not built: each would still scan whole slots when it joins, resumes or meets a reorg. Instead, subscriptions at one place form a cohort with one cursor and an index of filters. Cohorts merge when they meet, and a slow member leaves with its cursor. Checkpoints give a quiet user a recent block to resume from.

These 20 s runs shared a saturated machine, and all missed the conditions. In the first three the gateway got under one core, so they do not show its capacity. `check` found no skipped or wrong log in any.

| Sockets | tx/s offered | Reads a second, served of offered | p99 from send to push |
|---|---|---|---|
| 17,000 | 20,000 | 673 of 100,000 | 37 s |
| 12,000 | 8,000 | 15,182 of 30,000 | 11 s |
| 16,000 | 15,000 | 3,402 of 100,000 | 22 s |
| 16,000 | 3,000 | 10,000 of 10,000 | 714 ms, against 859 for receipts |

The first run spent about 16% of the gateway's time refusing connections, as each refusal scanned all the others. In the first two, queued reads also shared threads with sends. The last two runs have counts by address, and a runtime for sockets that only read. Neither change's gain has been measured.

## The follower

It keeps its chains' whole state, makes each block's witness, and runs the verifier's replay, so it does not depend on witnesses that the network prunes. It serves its store through the gateway's own methods, which needed five kinds of lookup; a second implementation of the API would have drifted. Its rate and memory have not been measured.
