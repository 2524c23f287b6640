# N562: a follower's feeds and traces failed

**Found by** a model tester of followers.

**Cause.** Only cohorts got checkpoints, and a follower's feeds always read stored slots alone. Each slot restarted its ledger, which `flotilla_revisions` took for a gap. A trace loaded every chain that its frame connects, before it knew which it needed.

**Fix.** A feed of stored slots gets a checkpoint at every eighth, on gateways too. A follower's revisions feed is silent, as it has no reorgs. A trace fails only if a transaction that must run again touches a missing chain.

**Tests.** "its feeds give checkpoints, and stay open" and "it traces a payment whose frame later crosses to a chain that it lacks", in `follow.test.mjs`.

**Cost:** one more message in eight stored slots, for a feed that asked for checkpoints. No format changes. Not timed.
