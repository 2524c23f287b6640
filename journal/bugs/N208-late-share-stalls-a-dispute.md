# N208: with two verifiers, a late verdict stalled a dispute for good

**Found by** a model fixer, from a tester's lead. A model tester of the core showed it on a cluster: a wrong record, and chain nodes that restarted before it was verified.

**Cause.** The ledger took any post of every chain for a replay of the whole record. A verifier's share can be every chain, and proves nothing about how they fit together.
Arriving after the dispute began, it marked that verifier as having judged, so a second opinion never came.

**Fix.** Shares go in a command of their own, `Share`. Old entries apply as before, so a dispute that is stuck at the upgrade needs a reorg by hand, as the changelog says.

**Test.** `a_late_share_of_every_chain_is_no_opinion_of_the_whole_record`. **Cost.** In a dispute, a verifier that had every chain replays the record once more.
