# One hash for copies on several gateways

## The problem

ethers signs two equal payments as the same bytes, and takes each hash for a payment. After [no hash before the commit](hash-after-commit.md), one case was left (X5).
Copies that waited on two gateways at once got a hash from each, every time, since each gateway saw only its own send and then the frame.

## The first choice, since replaced

The builder already replies to each batch. That reply now lists the transactions that another gateway submitted first. A plain send gives the hash only if its gateway forwarded it to
the builder that executed it, and the reply did not list it. Otherwise it gets `already known`.

| Rule | Why |
|---|---|
| A later copy is answered at the commit, not at once | After a takeover it may be the first. Had it been answered, nobody would get the hash. It also learns of a refusal |
| A claim outlasts its frame | A copy can reach the builder after the commit, from a gateway that has yet to read the frame. So the pool, which merges waiting copies, cannot decide |
| A claim ends when its gateway acknowledges a refusal | A resend through another gateway must get the hash. Any sooner, and the first gateway could read that frame before the refusal, and give it too |
| A frame that overtakes the reply waits for it, until the epoch ends or for 3 s | They come by different connections, and a gateway that was paused finds both |

An ordinary send gains no message, and no wait unless the reply is slower than execution and the commit together. A reply grows by an empty list.
The builder keeps 34 MiB of claims, and makes one insertion and two lookups for each transaction, off the execution thread. We did not measure that under peak load.

It adds 400 lines to `crates/` and deletes 102, with tests. Four tests of `hashes.test.mjs` fail without it: default ethers on three gateways at once, and copies that wait,
that race the commit, and that wait through a takeover.

## Options that were not built

| Option | Why not |
|---|---|
| Tell the later gateway among its refusals | Silence would mean "first", so a gateway could never know that it had waited long enough |
| Ask the builder after the commit | A round trip for every send |
| Name the first gateway in the frame | It is exact, but changes a stored format, and every transaction pays for it to every follower and in the archive |
| Name only the later copies in the frame | It misses a copy that arrives after the frame was built |
| Code 4 when the reply is missing | A lone send's success would become an error at a takeover |

## What that left of X5

A builder can commit a frame and die, or be cut off from a gateway, before its reply reaches that gateway. The gateway has then seen its send, no reply, and the frame.
It sees exactly that whether or not another gateway had a copy, and only the builder knew. So it must give the hash in both cases or in neither, unless frames name a gateway or gateways
agree among themselves. It gave the hash. `known_x5_…` in the gateway's `claim_tests.rs` showed it.

Two more cases were found by reading, and have no test. A gateway that skips the frame across a takeover is first with the next builder, and finds the transaction in the history while it is still unfinal.
And a builder forgets a claim after at least 900,000 later ones, which is 22 s at 40,000 a second.

The opposite error is harmless. If the first gateway dies with the send, a resend through another gets `already known`, which is true, and nobody gets the hash.

## The choice that closed it: the log commits each frame's origins

The builder now names, for each transaction of a frame, the gateway whose copy it executed. That list rides in the frame's Raft entry, and followers get it as the event before the frame.
A plain send gets the hash only if the list names its gateway. One committed fact decides for all gateways, so the builder's fate no longer matters, and all three remaining cases go.

The table above rejected "name the first gateway in the frame" for its cost to stored formats. That was a wrong guess about where the name must go. Only live followers need it, so it is in no hash, body or archive.
It is one new variant of a Raft item, and one byte for each transaction. The builder's 34 MiB of claims, the replies' lists and the gateway's wait for a reply are deleted.

| Case | Answer |
|---|---|
| The list names this gateway | The hash, even if the builder died at once |
| It names another, or the frame is a redo's | `already known` |
| The gateway forwarded the send, and then fell over 16,384 events behind, so the log no longer has the list | Code 4. The hash might be a second one, and `already known` might make a lone sender pay again |

The origins are an event of their own, so that limit is now about 8,000 frames.
