# N194: after a vouch, a change of leader could still make a reorg

**Closed** by [named histories](../histories.md).

**Found by** a model tester of the fixes. It is what [N180](N180-vouch-reorgs-again.md) left.

**Cause.** Whether a vouch needs a new branch is each voter's own view. The first leader had heard every voter and needed none. The others kept their requirement for good, and met it when they first led.
A voter could also form one just after another's clearing had reached it.

**Fix.** A voter drops its requirement once a leader has answered it, since that leader serves already. It forms none once its doubt is cleared.

**Left.** A voter that is elected before any leader has answered it still reorgs. With its questions lost, 5 of 40 simulated seeds did so: `known_n194_…` is expected to fail.

**Failed attempt.** A voter also dropped the requirement when a leader of a later term than its own sent it a client's entry. None of 400 seeds then reorged, unless the voter was cut off for that leader's whole term.
It was undone. A model tester saw by reading that a paused leader from before the vouch can have such a term, so a needed branch could be skipped. That would give two blocks one hash, which is worse than a reorg.

**Rejected** on paper, for the same risk: counting any later entry in the voter's own log, a new leader's blank entry or its `Reopen`, or the word of any voter that needs no branch.
A sure fix has the first leader record in the ledger which doubts it has settled, which changes a stored format.

**Test.** `a_later_leader_does_not_reorg_for_a_vouch_that_the_first_did_not_need`. Three earlier versions passed without the fix, because the voter that needs no branch must clear the doubt seconds after the vouch.
