# N131: a log leader that loses one shard's holders stays (open)

**Found by** a model tester of takeover's fixes. Finality stops for as long as the cut lasts.

**Cause.** The handover goes by role, so any one chain node that reaches the leader prevents it.

No fix has been tried.
