# N73: a gateway's or a verifier's task could die unseen

**Found by** a model reviewer of the design, by reading. With its follower dead a node waited for ever, and a dead recoverer left small numbers of sends unserved.

**Fix.** The builder's `Alarm` now belongs to every node, and ends its process. It guards signature recovery, the log's follower, the follower of the placement, and the task that frees a view's
stored slots. A verifier's own tasks were already awaited, and a panic in its pool aborts. A task that serves one request or connection still fails only that.

**Test.** `it_ends_its_node`, in `net/src/alarm.rs`. No input is known that makes one of these tasks panic, so it tests the alarm and the node, not each task. **Cost.** None.
