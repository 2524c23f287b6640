# Which refusals are definite

## The problem

A refusal is made by whoever looks at one copy of a transaction. The fee, the gas limit, a pause and a quota are all checked before the nonce, so each could refuse the resend of a final payment
([N542](bugs/N542-final-payment-refused.md)). The client then pays again. Only three kinds of refusal led to a search of the history, inside the pending set, which refusals at admission never enter.

## The choice

Every failure passes `Api::judge`, and `verdict.rs` says whether it needs a search. A search is the default, so a new kind of refusal gets one, and `verdict` asserts that none was skipped.
A search that fails gives code 4. The pending set's own stage for searching is gone.

Two kinds go without, and rest on memory. Full gateways now remember the network's last 1.8 million hashes for that, as sending ones did.

| Kind | Why it has no search |
|---|---|
| Shedding load | Three quarters of such refusals are promised within 100 ms, and a lookup for each would add to the load |
| A fault that has also taken the log or a shard away | The gateway cannot know. Code 4 for every send would break promise 8, and code 5 is what sends a client to another gateway |

Both ask for the same bytes again, which is always safe. So the rule and promise 8 cannot both hold everywhere, as it seemed. [Screening](final-refusals.md#screening-what-is-turned-away) has since closed the gap.

| Not chosen | Why |
|---|---|
| A search of at most 500 ms, skipped when 1,024 are under way, after which the refusal stands (5a2bbd37) | A slow or dead shard brought the false refusal back. It also searched for remembered hashes with no builder, where two tests want code 4 |
| Check the nonce before the fee, in the machine | It mends one kind. A pause, a quota and the pool's gas limit never reach the machine |
| A sending gateway doubts every hash during a redo that began before it did | No refusal would be definite for that long. Reading the abandoned frames' hashes is exact |
| A filter of all executed hashes on each gateway | It grows for ever, and a restarted gateway would have to fetch it |

## What it costs

A refusal for a fee, a pause or a quota takes a round trip to the log and a batched lookup at a chain node. While that shard is down it is code 4. Clients that are over their quota share 64 searches at once,
and all others 1,024. A full gateway has 36 MiB more, and one insertion for each of the network's transactions, after the frame's receipts have gone out.
