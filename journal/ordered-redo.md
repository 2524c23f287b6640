# A redo keeps its order

It replaces the passes of [costly-redos.md](costly-redos.md), and the rules that were added to them.

## The problem

After a reorg with no competitor, a later send took a purchase that had a receipt of success (K11), in 4 of 4 runs on real processes. New work passed a redo after
half a second, unless one of about twenty rules on signers, factories and delegated accounts held it back. Each rule came from one bug, and none looked at storage.
A slow redo also reordered its own transactions, moved their timestamps, and dropped valid ones with their senders' later nonces (K6, N385).
A dropped transaction's nonce was then given to another, and ethers confirmed two payments for one (N237).

## What was built

| Rule | Where |
|---|---|
| Revoked transactions run strictly in order. The log lists each abandoned slot's number and timestamp, and a slot stays open until its transactions are redone. | `redo/queue.rs`, `redo/slots.rs` |
| A new one passes only if its keys do not conflict with those of the owed slots. | `redo/owed.rs`, `redo/passing.rs` |
| What exceeds its own allowance draws on one budget of 2 s, and fails once that is spent. | `redo/cost.rs`, `redo/review.rs` |
| One that cannot run gets a failed entry, which uses its nonce. | `machine/failed.rs` |

## Passing

| Option | Verdict |
|---|---|
| Nothing passes | The simplest, and the redo is about twice as fast. But a takeover in a redo would give no new receipt in 2 s. Not built. |
| Compare each new transaction's keys in the engine | Exact, but the engine keeps only a batch's keys, and the main path would pay for more. Not built. |
| **Withhold owed writes from the engine, and check the batch's writes afterwards** | Built. The engine is unchanged. A batch that writes an owed read runs again without that key, so readers in the same offer wait too. |

The first plan freed a key after the last *frame* that lists it. That is wrong twice. A slot lists each read once, so a successor must also read the frames that are already
redone. And a redo can merge a read into a frame that writes the key, so that after a second reorg no owed frame lists it. So a key is owed to the end of its slot.

A signer counts as a key. Keys alone would let its send on another chain pass, which `check` has always forbidden.

The abandoned frames must still be read before anything passes (K32), and a standby still does that as soon as it hears of a reorg. It now needs no signature and no extra listing.

## Slots and time

Three wishes conflict when a redo is slow: old timestamps for revoked transactions, recent ones for new transactions, and prompt receipts.

| Once the slot being redone is over 13 s old | Verdict |
|---|---|
| Move the timestamp | The old way. Deadlines that had been met then failed. |
| Refuse every new send | Built first, in `d047b64`. A slow redo, or one dead shard, then stops the whole network, and a takeover gives no receipt in 2 s. |
| **Run only what does not read the slot's number, time or randomness** | Built. Such a transaction has the same result in any slot, and only its block looks old. The rest wait for the redo's next slot. |

Only the plain machine reports those reads, so new work is serial meanwhile, and a call of over 10 ms waits too.

A successor used to take the open slot for full if its gas allowed that, and sealed it. That would have moved every later transaction. In a redo it now counts only gas and stored bytes, which the log knows.
So one slot can get the other budgets once for each builder, but only if its transactions have grown that much heavier.

New work leaves the redo its gas, and half of each other budget. Competitors may still overfill a slot. The rest then go on in another with the same timestamp.

## The budget

| Option | Verdict |
|---|---|
| 10 ns for each unit of old gas, and every wait for a new key, come from the budget | A clock would decide results: P-256 on a busy machine takes longer than that. And 120 honest lottery calls, whose 55 reads each follow `prevrandao`, take 16 s. Most would fail, and the payments that their prizes had funded. Not built. |
| **Allowances in gas and rounds of reads, from the old gas** | Built. A transaction fails only if it needs far more than it did. Those 120 all run, as do 900 calls of 8 reads, in 2.1 s. |

The price is a looser bound: 2 s, plus what the old branch paid for, plus 200,000 gas and 8 rounds for each transaction. Slow honest redos remain (K17, K33).

At first a transaction that had used over 2 million gas had no limit, to keep long dry runs off the execution thread. But a caught `INVALID` burns that much in no time, and 100 such calls that then
spun to the cap held a redo for over 76 s on a busy machine. Now a long run is charged when its result shows an excess, and once the budget is spent a dry run gets the whole allowance.
Time within allowances is still bounded only in gas.

Dry runs of the next transaction add what it reads now to the owed keys. So new work cannot keep moving its keys, which is what pausing all sends was for.

## Failed entries

An entry that used no gas was impossible before, so no format changes. It pays no fee, since the usual cause is that it cannot. It also closes a gap in its sender's nonces, which
a lost authorization can leave. It stays failed in a further reorg, because its sender may have paid again.

Verifiers cannot check its cause, since the budget is time. So a faulty builder can spend the nonce of a transaction that it holds. It could already censor that one.

The engine does not know of them. A batch that went past one is discarded, the next offer ends before it, and it gets a frame of its own with any that follow. Offers shrink meanwhile, so the waste stays in proportion.

## Room for reusing results

`RedoQueue::attempt` takes the function that executes an offer, and each item knows its old frame's place. Results that stand can be supplied there, with no change to passing, slots or the budget.
