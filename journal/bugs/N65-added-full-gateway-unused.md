# N65: sending gateways never used an added full gateway

**Found by.** Model testers of shards and of the set-up.

**How it showed.** With the first full gateway dead, reads failed beside a healthy one.

**Cause.** As [N47](N47-added-builder-unreachable.md).

**Fix.** Full gateways introduce themselves to sending ones in the same way.

**Test.** As N47.

**Cost.** Two small calls a second from each full gateway to each sending one.
