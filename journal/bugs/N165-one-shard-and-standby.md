# N165: a builder that loses one shard and its standbys keeps its epoch (open)

**Found by** a model tester of the builder's fixes. Sends that needed the shard got no receipt while the cut lasted, though the standby reached everything. It is the rest of [N130](N130-builder-loses-one-shard.md).

**Cause.** A builder that can ask no standby stops its heartbeats only if it can serve nothing.

**Why it stays.** A model fixer read the code, and built nothing. Stopping the heartbeats is not enough, since the log also hears the frames for other shards.
The builder would have to pause all sends, also when the standby and the shard are simply down, and its successor might serve less. A fix needs builders to compare their reach through the log.

**Test.** `known_n165_…`.
