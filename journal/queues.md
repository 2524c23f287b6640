# Queues for market makers

## One account collapsed where twenty did not

One account that placed and cancelled 1,000 orders a second got under a third through. We guessed that its cold reads ran one at a time.

A sequencer on simulated time, with the real engine and `OrderBook.sol`, confirmed that. Each run sent for 2 s.

| Orders a second; a read takes | Accounts | Served before | After | p99 to execution after, ms |
|---|---|---|---|---|
| 1,000; 2 ms | 20 | All | All | 7 |
| | 1 | 36% | All | 6 |
| 1,000; 6 ms | 1 | 15% | All | 14 |
| 5,000; 2 ms | 1 | 5% | All | 7 |

Each order is stored under the next id, which is never in memory. Guesses run on the state before the frame, so once the first order's slot has come, no guess misses anything. The committer then finds that the second order misses, and leaves the sender's others behind it unrun.
One waiter starts no lookahead, and cancelled orders leave no trail for reading ahead. So one order got through for each round trip. With twenty accounts, twenty miss the same key, which does start one.

Now a sender's transactions behind one that has missed keys join the lookahead. It knows nothing of the contract.

**A wrong guess:** that the machine refuses later nonces before it reads anything. Guesses ignore nonces, and the first test, written on that guess, passed without the fix.

## Nonce keys

The pool's queues, its shed nonces and its expiries are keyed by `Sender`. The gate and the frames that are out keep a signer's order across chains, but only within one key.

| Bound | Why |
|---|---|
| 16,384 waiting under all of an account's keys together | Keys are free until they are used. |
| As many again under its own nonces | One limit for both was built first. A signer could then keep its own exit out, and so stop a bridge (N950). |
| Early nonces give way by account | By sender, an account with many keys would have pushed out everybody else's. |

**The queues were not moved into the workers.** [The sequencer](builder-on-quiet-cores.md) takes 2.5 µs a transaction, which allows twice what the turn and the cores do. Moving that work saves none of it, and lines, deadlines and the order of arrival would each need totals shared between threads.

## Priority calls

| Choice | Why |
|---|---|
| An entry of the log of their own, and no part of `Settings` | Settings are hashed into every slot, and stored by releases. These change no result. The price is that a restore from the archive alone forgets them. |
| Gateways classify, and send a reserved lane | They already label each send, and the builder already takes their word. Every queue and window then needs just one more line. |
| They lead while they have used at most half of recent gas, or nobody else is behind | A quarter of each frame by count was the first plan. But 512 calls of a million gas outlast any frame. A cap on a frame's gas limits would stop at about 30 cancels that overstate theirs. |
| Past their share they take turns like any storm | A refusal would hit honest cancels beside a flood of false ones. |
| Nothing rides along behind one | Otherwise a cheap cancel would carry its sender's orders past everybody. |

A call that is nested in another, or in a `run`, has no priority. Nothing here was timed under a surge on real machines.
