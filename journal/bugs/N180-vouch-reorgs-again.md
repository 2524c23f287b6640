# N180: after a vouch, a later change of leader made a reorg

**Found by** a model tester of the log's fixes. Receipts of the open slot were revoked with no command, in 3 of 8 vouches. [N4](N4-log-goes-back.md)'s fix of block hashes brought this in.

**Cause.** Each voter that cleared the doubt drew a branch of its own. One whose draw was higher than the leader's opened the slot again when it first led.

**Fix.** The branch is drawn once, with the doubt, which all voters share.

**Rejected.** Asking only for a branch above the log's. A voter that clears late would see the new one, and ask for another.

**Test.** `a_vouch_at_every_voter_opens_the_slot_again_only_once`, which failed without the fix. **Cost.** None.
