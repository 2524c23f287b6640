# Which copy of a send succeeds

## The problem

Two equal payments can be the same bytes, and each payer takes a success for its own. [The frame's origins](one-hash-for-copies.md) name one gateway, and [`resend`](final-refusals.md#one-success) tells a repeat from a new payment. Yet the kind came back after [N544](bugs/N544-equal-payments-in-viem.md), and again after [N790](bugs/N790-viem-takes-code-4-for-success.md), as six bugs.

They had one cause. Whether a request's copy could still run was inferred in five places, from the kind of its failure or from a set that meant several things. Code 4 was given as a harmless "unknown", though viem turns it into a success.

## The rule

`send/copies` has two pure functions.

- `origin` says whose copy ran, from how the gateway saw the run. Only an earlier *run* overrules a frame that names the gateway. A search decides nothing unless frames were skipped.
- `answer` says what a request is told, from its method, its origin and whether a receipt stands. Every failure now carries an origin.

| The request's copy | A receipt stands | Otherwise, for a sync send without `resend` |
|---|---|---|
| Ran | Success | Code 4 |
| Cannot run | -32010, or `already known` | -32011, at once |
| Is not known to be either | Code 4, when the caller's time is up | The same |

A request that joins a pending copy shares its outcome. It goes again only if that copy had an earlier expiry.

## The model

It explores every order of events for one transaction on two gateways, each full or sending. Requests, timeouts, refusals, takeovers, searches that are ahead, skipped frames and restarts come any number of times, and there are up to two reorgs. It demands that at most one request looks paid to viem, that the copy which ran is never denied, and that it succeeds unless its gateway skipped frames. Five wrong rules each break it, among them 0.6.0's trust in a search and a gap that counts as an earlier run.

That is 3.6 million states. It calls the two functions, and has its own picture of the pending set. `origin_tests.rs` and `verdict.rs`'s tables tie the real one to them.

It also shows what no gateway can mend. If a transaction is dropped and its nonce comes free, a gateway that missed its first run takes the second for the first ([N1425](bugs/N1425-dropped-payment-succeeds-twice.md)).

## Options

| Option | Why not |
|---|---|
| Hold a copy that has no effect until its rival has run, as 0.6.0 did | It broke promise 8's times, and every path that forgot to hold was a double count. A gateway that is cut off cannot hold at all. |
| Keep code 4, with a hash in `data` that never has a receipt | viem then times out, and names that false hash to a caller who never saw the true one. |
| Give -32011 to a copy whose origin is unknown too | Programs that take every code but 4 for a refusal would pay again. For a copy that has no effect they are right. |
| Send every joined request again after a refusal | Its wait would double, and 100 copies behind a gap would take 100 turns of 5 s. |
| Keep `already known` as the message of -32010 | viem matches those words, and tells its caller to raise the nonce. |

## Costs

- Programs must know -32011, and match -32010 by its code.
- A sync send without `resend` whose origin a fault hid gets its code 4 after 7.6 s with default slots, and not at once.
- The lookup of "seen before" moved from a send's admission to its receipt. The set of recent hashes takes 4 MiB more, and a sending gateway copies each frame's list of them once.
- `check` held that a resend never shares a pending send's refusal. It now demands that the resend is not refused before that send is.

A caller's timeout of over 300 s is replaced by 30 s, as EIP-7966 asks. viem is then still waiting when code 4 comes.
