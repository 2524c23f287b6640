# N635: the package took a call's gas over the cap (fixed)

**Found by** a model tester of the fixes to sends. `send` with 2^24 gas was refused if it had `expiresAtMs`, or at a base fee of 1,000. The package of 0.4.0 sent both.

**Cause.** The package adds gas for each item that it puts in the access list, and did so with no limit.

**Fix.** It adds only what the cap allows. Gas that the caller put over the cap is not lowered, so it is still refused. The items still cost up to 6,700 of the call's gas.

**Test.** "what the package lists takes no call's gas over the cap", in `sdk/test/scripted.test.mjs`.
