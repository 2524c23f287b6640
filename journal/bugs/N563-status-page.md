# N563: the status page gave false causes, and a false "Healthy"

**Found by** a model tester with a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A follower said that no builder was active, and that old figures were new. | The page took it for a gateway. | It shows no builder, and gives the follower's own stall and its newest slot's age. |
| "no transactions", for an address paid on a chain that the follower lacks. | The same. | Lookups name the chains and slots that were searched. |
| "Healthy" after a restart during a stall. | Replayed events counted as new. | `progressSeen` is false until a live seal and verdict, or a follower's live slot. |
| One sentence for a lost shard and for lost verifiers. | The log's events cannot tell them apart. | The gateway already polls the chain nodes, and names a shard that none answers for. |
| No row for a leg at home, and no reason for a lack of balance or gas. | Records hold neither. | Legs come from the input, and the rest from a trace. |
| A hash with a space was refused, above an old result. | The form's own check ran before the page's code. | The page trims and checks it. |
| Slot numbers lost digits. | Each of 24 bars had one. | Only the ends do. |
| An internal address. | A failed call's cause went to the client. | The gateway's error names only the node. |

Timestamps lost again as a sign of health, for the reasons in [the page's design](../status-page.md). Inferring a lack of balance from the gas used lost too, since a contract that reverts can use just as much.

**Limit.** Without a trace, the page says that a leg "may have lacked" its value, and marks all of the adjacent legs at home that may have failed. That is true, but less than a trace says. No small fix is possible: a record has no calls within a chain and no cause for an empty failure, and running it again needs state that gateways have dropped. Storing those would change every record's hashed format. A follower keeps the state.

**Tests.** `page.test.mjs`, and `page-health.test.mjs` at the default slot length, both in Chromium. `known("N563")` shows the limit.

**Cost:** `flotilla_getStatus` has more fields and new words for a stall, and looks at each shard's last poll. The page traces some failed transactions. A failed read's cause is now only in the gateway's debug log. Not timed.
