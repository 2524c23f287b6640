# A status page that tells the truth

**The problem,** from a model tester with a browser. With both builders stopped, the page showed 120 transactions a second and an active builder. Behind a hung
gateway it showed old figures as live for 90 s. A failed lookup left the last transaction's rows under the new hash. A failure at home marked the leg that had worked.

These share a cause: the page drew whatever it had last heard, and nothing had an age. The lease names a builder until another takes it, and the newest sealed slot stays the newest.

| Option | Why it won or lost |
|---|---|
| Compare block timestamps with the browser's clock | A redo keeps old timestamps, and a browser's clock may be wrong. |
| Have the page time how long the slot number stands | It would show a dead network as healthy for seconds after each reload. |
| Have gateways ask every node, as `flotilla status` does | That names the very shard, but a public page would then make traffic that grows with the cluster. |
| **The gateway times the log's events that it follows anyway** | Chosen. It costs one clock reading a frame, and no message. It names the role that is overdue, and `flotilla status` names the node. |

The page draws its health on a timer of its own, so no hung request can keep figures looking live. A lookup always draws all of its result. Reasons come from `revertReason` and
the journal, so only those that records lack need a trace, which expires with the state. The subscription to reorgs is gone, since `flotilla_getStatus` lists the last 16.

**Limit.** A gateway that has just started counts ages from then, so it says that the health is [not known yet](bugs/N563-status-page.md), and lists no earlier reorg.

The tests are in `tests/clients/page.test.mjs` and `page-health.test.mjs`, and run in Chromium.
