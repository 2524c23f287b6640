# N137: reads by block and index delay sends (open)

**Found by** a model tester of the gateway's fixes. Four WebSockets delay others' sends by up to 8.6 s.

**Cause.** `methods/blocks.rs` decodes on the network's thread.

No fix has been tried.
