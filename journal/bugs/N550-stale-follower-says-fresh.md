# N550 and U12: a stale follower passed for fresh

**Found by** a model tester of followers.

**How it showed.** After a restart, or while catching up, `sealedAgoMs` was near 0 for a block that was a minute old, and `eth_syncing` was false. With no gateway, `latest` gave old state for ever.

**Cause.** A follower used a gateway's progress, which counts from its own last step. Its check that it had caught up always passed.

**Fix.** It notes when it asked its gateway for the newest final slot, and is current as of then once it has that slot. Past 10 s the head's tags and `eth_syncing` fail. `sealedAgoMs` goes by the block's timestamp.

| Other option | Why not |
|---|---|
| Ask the gateway at each read, as gateways ask the log | Every reader would spend the follower's quota there |
| Go by the block's timestamp | A follower with a wrong clock would refuse everything |
| Fail `finalized`, and lookups that find nothing, too | Attesters and escapes need a follower most when the network is gone |

**Test.** "without its gateway it has no latest block, and says how old its newest is", in `follow.test.mjs`.

**Cost.** A follower that takes over 10 s for one large slot has no `latest` meanwhile. A lookup by hash still gives `null` for anything after its newest block.
