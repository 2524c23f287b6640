# K32: a takeover in a redo took up to 3.9 s (fixed in part)

**Found by** a model tester of the promises. Sponsors sent 100,000 EIP-7702 authorizations, and the builder was killed half a second after a reorg.

**Cause.** Nothing passes a redo until its signers are surveyed. The survey recovered each authorization by itself, on one thread for each 1,024 transactions, and a successor started it again.

**Fix.** The survey first collects the transactions that carry authorizations, and then recovers those in batches on all cores. The redo's loader recovers in batches too.
On six cores that were fully busy, the first receipt came after 0.87 s, where it had taken 2.23 s.
A standby now also surveys each redo as it hears of it, and its first run takes the result. With that the receipt came after 0.46 s. Each figure is from one run.

**Rejected.** Taking authorities from the accounts that the frames wrote needs no signatures, but misses an authorization that had no effect and may have one now.

**Cost.** Each standby reads the abandoned frames from the log once, at every reorg.

**Tests.** `a_standby_surveys_the_newest_redo_before_it_takes_over`. `the_signer_of_a_revoked_authorization_waits_for_it` holds the new survey to the old one's result. No test times it.

**Left.** The survey still takes longer the more authorizations there are, about eight times as long without AVX-512 IFMA, and nothing passes until it ends (`known_k32_…`).
