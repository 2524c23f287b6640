# N194: after a vouch, a change of leader could still make a reorg

**Found by** a model tester of the fixes. It is what [N180](N180-vouch-reorgs-again.md) left.

**Cause.** Whether a vouch needs a new branch is each voter's own view. The first leader had heard every voter and needed none. The others kept their requirement for good, and met it when they first led.
A voter could also form one just after another's clearing had reached it.

**Fix.** A voter drops its requirement once a leader has answered it, since that leader serves already. It forms none once its doubt is cleared.

**Test.** `a_later_leader_does_not_reorg_for_a_vouch_that_the_first_did_not_need`. Three earlier versions passed without the fix, because the voter that needs no branch must clear the doubt seconds after the vouch.

## A voter that no leader has answered

It still reorged when it was elected: with its questions lost, in 5 of 40 simulated seeds.

**Fix.** It also drops the requirement when a leader sends it a client's entry of that leader's own term, if that term began after the requirement. A leader takes no such entry before it has begun its branch.

**Tests.** `nor_does_a_later_leader_whose_questions_the_first_never_answered`, which failed without the fix, and `only_a_leader_from_after_the_vouch_settles_its_branch`. **Cost.** None.

**Left.** A voter that is cut off for all of the first leader's term keeps the requirement, and a voter that restarts takes it over. One that then leads, before another has served it, reorgs. 18 of 200 seeds did so (`known_n194_…`). The receipts are redone.

**Rejected,** on paper. Each could skip a branch that is needed, and so give two blocks one hash:

- Counting any entry of a later term in the voter's own log. After a wrong vouch, that may be one of the lost entries, of which only some came back.
- Counting a new leader's blank entry, or its `Reopen`. That leader may die before its branch is committed.
- Taking the word of any voter that needs no branch. The voter that it heard may be away again by the election.

A sure fix has the first leader record in the ledger which doubts it has settled, which changes a stored format.
