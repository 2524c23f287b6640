# N1485: two attesters that were a slot behind voided a dead network's last payments

- **Found by:** a model tester of the bridge, who killed a publisher 2 s before the nodes. Three attesters ended at slot 17 and two at 16, and a final payment of slot 11 was lost.
- **Cause:** the relayer posted the newest slot that three would sign, at every turn, and the two vetoed a slot that they lacked.
- **Fix:** the relayer first tries the newest slot that at most one attester lacks. Anyone can relay, and the payer gains from a veto. So after a drop, attesters also ask each other, and sign no later slot. They sign that one until it is old enough for a veto. Two that lie about their slots gain nothing, since two can veto anyway.
- **What lost:**
  - Not vetoing a slot that is only a little ahead. A forger would name just such a slot.
  - Fetching records from each other. An attester with no state keeps none, and needs witnesses that a follower does not keep.
- **Left:** the slots that two running attesters never got. Stopping one of the two lets those count as well. That is [a limit](../limits-of-the-bridge.md).
- **Cost:** a checkpoint waits 2 s for an attester that is silent, and as long again after a drop.
- **Test:** "with two attesters stuck behind…", in `tests/clients/bridge/vetoes.mjs`.
