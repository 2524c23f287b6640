# N45: six transactions hung the tracers

**Found by** a model tester of the engine. Both builders' tracer threads spun for good, and learned no program for anybody.

**Cause.** `mark_structural` walked back from each offset with no memory of where it had been: 32 × 64⁴ visits. **Fix.** It visits a node once for each depth, and each visit counts against N44's budget.

**Test.** `an_offset_that_is_reached_by_countless_ways_is_traced`.
