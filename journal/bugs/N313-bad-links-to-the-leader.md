# N313 to N315: a log leader that is badly placed, but alive, keeps its office

**Closed** by [one model of health](../health.md).

**Found by** a model tester of the core.

| Id | What happened | Cause | Expected failure |
|---|---|---|---|
| N313 | With a wrong MTU, or 1.2 s round trips, between the leader and every gateway, nothing was served for up to 26 s. | The roster counts any request that arrives, whether or not its answer gets back. | `known_n313_…` |
| N314 | A standby that could not reach the leader took over after 2.3 to 2.6 s. | The leader hands over only after 2 s with no builder heard. | `known_n314_…` |
| N315 | A leader whose syncs took 3 to 4.5 s stalled sends for up to 6 s, again and again. No control was run. | A disk counts as hung only from 5 s. | `known_n315_…` |

**Not tried.** Callers could report their own round trips, so that the leader misses a role that it serves too slowly. A leader could hand over as soon as the builder is silent while a standby looks for it elsewhere.
