# K14: a block's `stateRoot` changes under its hash

Fixed in version 4 of the rules: see [the seal fixes what a block shows](../sealed-blocks.md).

**Found by** a model's review of the manual. The root is zero until the slot is verified.

**Cause.** Verifiers work out the root after the seal, and the hash is fixed when the block opens.

**Why it stays.** A sealed block is served before anyone knows its root, so one of three things must give:

| Option | What breaks |
|---|---|
| Serve a block only once it is verified | `latest` is the newest sealed block. Wallets read it before each send, so one verifier's outage would stop their sends. |
| Always show zero | Programs that follow 0.2.0's manual read the root at `safe`, and would silently get a false one. |
| Show an earlier block's root | The same, and that root may be unknown too. |

The field changes once, from zero to the root, and never from one root to another. The row's other fault, a trailing `null` in `topics`, went with a newer alloy.

**Test.** "known issue K14" in `known-issues.test.mjs`.
