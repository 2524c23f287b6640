# N1902: with no fault, slow chain nodes left refusals in doubt

- **Found by:** the simulation, as `left-in-doubt` in seed 118. A model tester of the shards saw it once on starved cores.
- **Cause:** before a refusal for load stands, chain nodes are asked whether those bytes have run. The gateway gave them 1 s, whether they were dead or only overloaded.
- **Fix:** it waits up to 3 s more while every shard answers its polls. A sending gateway does so while its full one is well.
- **Cost:** such a refusal comes later. It was late already (K44).
- **Tests:** `a_slow_answer_is_awaited_longer_than_a_silent_one`, and that seed.
