# N130: a builder that loses one shard's holders keeps its epoch (open)

**Found by** a model tester of takeover's fixes. Sends that need a cold key are refused for as long as the cut lasts, beside a healthy standby.

**Cause.** `relief.rs` is content with any one chain node.

No fix has been tried.
