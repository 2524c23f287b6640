# N169: a gateway that could not reach the builder stayed ready

**Found by** a model tester of the core.

**How it showed.** With only its link to the builder cut, `/ready` still answered 200 after two minutes. A load balancer would go on giving it sends.

**Cause.** Readiness asked whether any builder had ever answered, and whether the log had events. The builder's heartbeats come through the log.

**Fix.** A gateway is not ready, and gives code 5, once no builder has answered for 5 s. One that is cut off from only the log's leader already behaved so.
Neither serves sends while the cut lasts, since no node relays for another.

**Test.** `cut-off.test.mjs` failed before the fix.

**Cost.** None.
