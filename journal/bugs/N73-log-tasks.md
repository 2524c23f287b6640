# N73: a log node's writer could die unseen

**Found by** a model reviewer of the design, by reading. With the task that writes bodies dead, the node stayed ready and refused every body.

**Fix.** A panic in a journal's writer stops the node, as its errors do. The keeper, the guard, the mender and Raft's core were already awaited.

**Test.** `a_panic_in_the_task_that_writes_bodies_stops_the_node`. **Cost.** None.
