# N1545: voters waited twice for a dead one

- **Found by:** a model tester of the log, on 0.6.0.
- **Showed:** with one voter dead, the last to start waited 1.5 s twice, and asked for a needless vouch.
- **Cause:** a peer that went on during the wait announced a new start, which its earlier answer then seemed to lack.
- **Fix:** a voter that has waited in vain asks the others again before it judges.
- **Cost:** one more round trip. After a power cut the log now waits for the dead voter anyway, so this matters only after crashes.
- **Test:** `none_of_them_asks_for_a_vouch_…`.
