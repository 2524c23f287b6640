# N724: an overloaded gateway left shed sends in doubt

- **Found by:** the simulation's seed 103, with slowed gateways and no fault. No release has it.
- **Cause and fix:** see [the screen](../final-refusals.md#screening-what-is-turned-away).
- **Test:** that seed, which failed on two builds without the fix.
