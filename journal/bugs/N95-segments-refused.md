# N95: helpers refuse true segments (open)

**Found by** a model tester of the core. With no fault, helper verifiers refuse most segments of a busy chain's block, so its owner replays it all.

**Cause.** The builder lists a key that is only read once a slot, but a segment carries only the keys that its own parts list.

No fix has been tried.
