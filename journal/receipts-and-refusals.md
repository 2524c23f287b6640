# Receipts and refusals

## The problem

A client that is told "refused" will reuse the nonce, or tell its own user that nothing happened. If the transaction then
executes, the network has lied. Timeouts, takeovers, reorgs and resends each give a way to tell that lie, and none shows in a
test without faults. This entry is reasoning about those races, not measurement. The tests that pin each rule are in
`crates/gateway/src/send/pending/tests.rs` and `tests/clients`.

## Receipts come from the log alone

The builder could answer a batch with receipts and save a hop. Then a deposed builder could hand out receipts for frames that the
log rejects. So the gateway follows committed frames and matches hashes against its pending set. This also makes a send through
one gateway visible on all the others at no extra cost.

The follower does three things for each frame, in this order: apply it to the state and the ledger, resolve waiting sends, publish the
position. The first before the second gives read-your-writes. The second before the third stops a refusal overtaking a receipt.

## "Nonce too low" is not a refusal yet

The obvious code forwards the builder's refusal. But the commonest reason for a used nonce is that *this transaction* used it: the
client timed out and sent it again, perhaps through another gateway, perhaps a day later.

| Option | Verdict |
|---|---|
| Look every send up in the chain nodes' index first | One round trip for each send, to catch a rare case. Not built. |
| The builder remembers all executed hashes | Unbounded, and lost at a takeover. Not built. |
| Look in memory for every send, and ask the chain nodes only after a "nonce too low" | Kept. The lookup was 0.7% of a gateway's CPU in a profile. |

My first plan was to hold that refusal until the gateway's own view showed the nonce as used, since the other copy's frame might
still be in flight. It needed a cold read and a timeout, and it covered only one kind of refusal: a copy can as well be refused as
"overloaded" while the other executes. What replaced it is in the builder's protocol. Every refusal names a log index, and the gateway reports it only
after following the log that far without seeing the hash.

## After a takeover

The gateway resends only once it has read the new epoch's entry, so what is pending then is exactly what the old builder did not
publish. So the new builder's refusal is definite too. At first I reported it as code 4 even so, because the argument fails when the follower has lost its place and
skipped frames. That cost far more than the client's extra round trip: what cannot be refused cannot have a deadline, and audits saw resent transactions wait over 40 s behind a redo.
Now the gateway marks what it had forwarded when its follower starts again, and searches the history before it refuses those.

Each kind of wait had had its own limit, or none. Five more had none, and the first would explain an audit's waits of 15 s after two reorgs:

- One that had waited out a redo lost its deadline, and kept that loss if a second reorg came before its frame committed.
- Each copy of a transaction started its deadline again.
- A refusal that the redo might prove wrong, such as for funds, was held until the redo ended.
- While a redo let nothing pass, no line counted as congested.
- A shard that neither answered nor failed was waited for.

One sweep of the pool now ends every wait at 8 s from the gateway, except that for an earlier nonce. A heap of deadlines would be exact, but costs every transaction
a push and a pop, where the sweep costs nothing while the pool is small. What remains is a send that may itself be in the redo, which must wait for its place there.
One of [six runs](naming-suspects.md#what-naming-by-the-dying-builder-could-gain) with a 10 s redo had 1,059 waits of up to 11.5 s. I suspect that cause, and did not confirm it.

Nothing is forwarded until the new builder has taken an empty batch. Otherwise every transaction that arrived while it was starting
would count as having been to a builder, and builders treat those as suspects for the crash.

## What I missed at first

- **A resend during a redo.** A client sees `revoked`, sends again, and meets a full gateway. "Overloaded" was true of that send,
  but the builder was about to execute the transaction anyway. While a redo is unfinished, such a refusal is now code 4.
- **A resend that is still awaiting its signature check.** If the pending set were entered after recovery, a repeat could be
  refused while the first copy sat in the queue. So a transaction is decoded and hashed on arrival, and a repeat joins it before any limit applies.
- **A hash that was given out, and then "overloaded".** Nobody is left to tell, so the gateway retries those too.
- **A cached receipt.** A resend that is found in memory still checks the log's position first. A cut-off gateway would otherwise
  repeat a receipt that a reorg had revoked.
- **`revoked` for ever.** Abandoned slots are remembered for longer than final ones, so a redone transaction could drop out of memory
  while its revocation stayed. The status asks the chain nodes before it says `revoked`, unless they cannot yet have it.

## `eth_sendRawTransaction`

Geth checks nonce and funds before it returns the hash, and clients depend on those errors. Only the builder can check them here.
Checking against the gateway's view would add a cold read to a third of sends and still race. So the call waits for the real outcome, for up
to a second. That would make out-of-order nonces, sent one at a time, use up their 5 s of waiting, so it returns at once when the
view shows the nonce to be early.

## The signature queue

A bound on length alone has no good value. 4,096 nonces from one sender arrive in one burst and must all be taken, but a queue that
long is 80 ms of work for two threads (at 40 µs each, an earlier spike's figure), and under steady overload it would always be full.
So the queue takes bursts of up to 16,384, and once it has not emptied for a second it refuses arrivals whenever its oldest has waited 30 ms.

## Other queues

A run at 20,000 tx/s on a machine with a load average of 90 collapsed instead of refusing: 1,900 tx/s became final, and old sends
were still executing 85 s after the load ended. I did not reproduce it, so what follows are suspects that I removed, not a diagnosis.

- The retry after a takeover had no bound. Up to 262,144 transactions could be offered again every 250 ms for five minutes.
- The pending set was bounded by count alone, and at a low rate of service that count is minutes of waiting. Sends are now also refused
  while the follower lags by a second or the builder has not emptied the outbox for three. One that no builder took in 10 s is refused,
  which is definite because it never left.
- A socket's backlog was polled quadratically (see `rpc-transport.md`).
