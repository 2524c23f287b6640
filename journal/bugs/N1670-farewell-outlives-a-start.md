# N1670: a farewell could outlive a start, and then spoke for a voter that had moved on

**Found by** a model that was fixing N1404, by reading, and shown in the log's simulation on 0.6.0's code. It has not been run on real processes.

**How it showed.** A voter has SIGTERM, and starts again with no reboot while the keeper of its farewell is cut off. It and the third voter commit frames that the keeper lacks, and both lose power. Either it comes back from a snapshot of the time when it was stopped, or the third comes back with an empty disk. That one and the keeper then served without those frames, with no vouch. That is a loss with one old disk. Only the first way was seen to fail, and the second was found by reading.

**Cause.** A farewell relies on every other start reaching a keeper. One whose disk is proven by its machine's memory needed only some majority, which may have no keeper in it.

**The first fix** had a running voter's probes name its process, so that a keeper learns of a missed start as soon as the two meet. That left the case in which they never do. It stays, for starts by 0.6.0 and those that are vouched for.

**One of two starts must wait.** The keeper and the snapshot see just what they would after an orderly reboot with the third voter dead. So after one stop, a voter cannot have both a proven start without its keepers and a start after a reboot with only its keepers.

**Fix.** Before it leaves a farewell, a voter notes the keepers in its machine's memory. Its next start counts its disk as proven only once one of them has answered, which voids the farewell. Only a proven start needs that note, so no stored format changes. And it leaves a farewell only if the log cannot do without it: if a quorum of its peers is sure and prompt, it leaves none.

| Option | What then needs a vouch |
|---|---|
| Always leave a farewell, and note its keepers | A plain restart of a healthy cluster's voter, if its keeper dies meanwhile. SIGTERM would be worse than SIGKILL, and `a_stopped_voter_rejoins_though_another_has_crashed_meanwhile` would fail. |
| Drop the proof at every SIGTERM | That, and any start with a voter missing after all have had SIGTERM. |
| Leave one only when it is needed, and note its keepers | **Chosen.** See the cost. |

**Cost.** A voter of a healthy cluster that reboots while the others lose their majority always waits now. With three voters it did so half of the time (N577). A voter that stopped as one of a bare majority waits if all the rest of that majority are gone, even if others have come back. A stop waits up to 0.5 s for a silent peer that would have been the spare one.

**Tests.** `a_farewell_never_speaks_for_a_voter_that_has_run_since_whatever_its_keeper_has_missed`, and `a_voter_whose_keeper_has_died_names_it_and_goes_on_at_a_vouch`.

## The first start after 0.6.0

**Found by** a model reviewer. 0.6.0 leaves a farewell at every SIGTERM and notes no keepers, and an empty note meant that there were none.

**Fix.** The note names the start that it is about, so one from before a rollback does not count either. With no valid note, any peers may be keepers. The start then counts as proven only once a peer shows that farewell, or so many answer that one must be a keeper.

**Cost.** If 0.6.0 crashed, or its keepers have restarted too, that one start needs a majority of the other voters, or a vouch.

**Tests.** `nor_does_one_that_an_earlier_release_left`, and `an_upgrade_needs_only_the_voters_that_the_log_has_been_using` for the other side.

## A vouch for a keeper that still runs

No rule closes this. The keeper is cut off from the voter, the third voter and the operator, so it has seen just what it would if the voter had stayed stopped. So has a snapshot of that time, or an empty disk. They are all that take part in the loss. So one of these must go:

| Give up | Price |
|---|---|
| Farewells | Each orderly reboot beside a dead voter needs a vouch (N1404), which teaches operators to vouch. |
| Vouches for a possible keeper | After a power cut any silent voter may be one, so a dead voter would stop the log for good. |
| Farewells that last | They must outlast a reboot, so every vouch would wait out some minutes, on the word of two machines' clocks. |
| Vouches for a voter that runs | **Chosen.** The command already refuses one that answers it. It and the manual now say that the voter must not run. |

The risk ends when the two meet, by the first fix. Its test is `nor_one_whose_keeper_was_vouched_for_and_has_since_met_the_voter`.

Since that is a chosen price and not a proven limit, it is a known issue, and `known_n1670_…` shows it.
