# N265: long competing transactions take a takeover past 2 s (open)

**Found by** a model fixer, from a tester's lead. The builder was killed just after a reorg with two competing calls that spend the gas cap on P-256. On four busy cores the first new receipt came after 2.85 s. With 500,000 gas each it came after 0.85 s.

**Cause.** Nothing passes a competing transaction, and a successor runs each twice: on trial, and then for its frame.

**Why it is left.** The operator chooses the list, so no builder can both run all of it first and give a receipt in 2 s. Letting others pass breaks what `--first` is for. A limit on its gas would have to be under one call at the cap, and would refuse commands that 0.2.0 takes.
Nor would it bound the time: a cheap call can need 64 rounds of cold reads, or a shard that is down.

**Test.** `known_n265_…`.
