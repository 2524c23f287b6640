# N139: WebSocket fragments are undercounted (open)

**Found by** a model tester of the gateway's fixes. A gateway takes 2 GiB against a limit of 1.

**Cause.** Fragments are counted at half their cost.

No fix has been tried.
