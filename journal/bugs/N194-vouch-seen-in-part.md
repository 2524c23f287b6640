# N194: after a vouch, a change of leader could still make a reorg

**Found by** a model tester of the fixes. It is what [N180](N180-vouch-reorgs-again.md) left.

**Cause.** Whether a vouch needs a new branch is each voter's own view. The first leader had heard every voter and needed none. The others kept their requirement for good, and met it when they first led.
A voter could also form one just after another's clearing had reached it.

**Fix.** A voter drops its requirement once a leader has answered it, since that leader serves already. It forms none once its doubt is cleared.

**Left.** A voter that is elected before any leader has answered it still reorgs. With its questions lost, 5 of 40 simulated seeds did so: `known_n194_…` is expected to fail.

**Test.** `a_later_leader_does_not_reorg_for_a_vouch_that_the_first_did_not_need`. Three earlier versions passed without the fix, because the voter that needs no branch must clear the doubt seconds after the vouch.
