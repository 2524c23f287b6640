# N1404: a farewell was left with a voter whose disk hung

**Found by** a model tester of the log. One voter's disk hung, another had SIGTERM and a reboot, and the log waited for a vouch.

**Cause.** The farewell went to the first peers to answer. A hung one answers at once, but the next start needs a write from each keeper.

**Fix.** Each peer says how long its sync has taken, and those with slow disks are chosen last. A change of voters or a revocation no longer counts a hung voter as ready.

The tester proposed to tell every peer and accept any quorum of keepers. That is unsafe: a start voids the farewell only at the keepers that it reaches, so a later start from a snapshot could use the others.

**What is left.** A keeper whose disk begins to hang during the reboot counts as one that has died then.

**Test.** `reboots::beside_voters_whose_disks_hang`.

**Cost.** A stop waits up to 0.5 s for a silent peer if the others' syncs take over 50 ms.
