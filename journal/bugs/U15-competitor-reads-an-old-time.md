# U15: a competing transaction can read a timestamp over 15 s old (open)

**Found by** a model reviewer of the promises.

**Cause.** It runs in the slot after the fork, which keeps its old timestamp.

**Why no fix keeps every promise.** A competitor runs before the revoked transactions, those keep their timestamps, and timestamps never fall. So its own is no later than the first revoked one's.
What is left is to drop a competitor that reads an old time. A pause would then decide whether a valid transaction runs, as in [N665](N665-takeover-drops-competitor.md). That was not built.

**Test.** `known_u15_…`.

Cost: none, as nothing was fixed.
