# N190: with full disks a lone builder retook its epoch again and again

**Found by** a model tester of the log's fixes. It showed in 4 of 13 runs, and sends had no outcome for up to 21 s. N67's fix brought it in.

**Cause.** Each epoch started out believing that there was room, until the next heartbeat. Its first frame then stuck too.

**Fix.** Taking an epoch also asks which disks are full. The appender starts from that, and the term hears it before any transaction.

**Test.** `a_new_epoch_knows_from_its_start_that_the_disks_are_full`. **Cost.** One more call in a takeover, alongside the proposal.
