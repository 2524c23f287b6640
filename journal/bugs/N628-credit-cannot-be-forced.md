# N628: a network can ignore a key that has a delegate (open)

**Found by** a model reviewer of the bridge's contracts. Behind a censoring proxy, neither of two exits ran, and checkpoints went on for nine days. On 0.4.0 both ran.

**Cause.** N521's fix makes coin for an account with code a credit, and no exit can force `retry` or `sendBack`. If that coin was the key's gas, its exits cannot pay, and so count as served.

**Not tried yet.** Pay such a key without running its code, or let a message force `sendBack`. N521's fix stays, since without it any stranger can stop the whole bridge.

**Test.** `test_knownN628_…`, which fails once the key is paid.
