# A transaction that is cheap at first and costly in a redo

The limits below [have since been replaced](bugs/N80-cheap-calls-dropped.md), because they dropped transactions for what others did.

## The problem

Admission judges a transaction by what it costs when it first runs. A redo ran it again on other state, in strict order, with everything
else behind it. [An audit](audit.md) wrote a contract that stops at once if `prevrandao` is the one that its caller saw, and otherwise follows
7,600 dependent storage keys. One such transaction of 28,100 gas and a reorg left the redo unfinished after 100 s.

Honest traffic has the same trouble. Contracts whose cold keys depend on hot state first wait for them side by side. In strict order
each wait is everyone's, and their redos took 10 to 38 s.

## First: keep the order, and drop what costs too much

| Option | Verdict |
|---|---|
| Drop whatever takes over some time | It would drop honest heavy transactions, and on a busy machine light ones. |
| Blame the contract once it has cost too much | An attacker routes through a popular multicall, and its honest users are dropped. |
| Run a copy with a lower gas limit first | The contract can read its gas, and behave. |
| **Compare it with itself** | Kept. The record says what gas it used. The machine counts gas with a counter that the contract cannot see. |

Three audits then found three faults, and each got a patch. Counting rounds for every waiting transaction dropped 52 innocent ones.
Counting them only at a transaction's turn made fifty chasers take 12 s, 500 over 30 s, and a stream 55 s. A bug in the machine stopped a redo for
good, which got a backstop of 20 s for each transaction. No limit for one transaction can bound a sum of thousands that are paid one after another.

## Then: give up the order when it gets dear

| Option | Verdict |
|---|---|
| One shared budget, and drop whatever waits once it is spent | An attacker spends it, and others are dropped for one cold key. |
| List a slow one as dropped, and put it in the pool | A takeover loses it, and its client is told `dropped` of something that then executes. |
| Leave the cursor at the first gap, and let a successor work out what is done | It would need frames that may be final and gone, and a second reorg would count receipts twice. |
| Never keep the order | A payment that waits for one key is passed by the transaction that spends it. |
| **The log notes places that are done ahead of the cursor** | Built. `RedoSource::Done` keeps every place's number, so no stored type changed its layout. |

The queue goes through the redo in passes, and one clock (`redo/schedule.rs`) decides how. It stops while a shard is down.

1. **In order,** while it has worked for less than 1 s plus half of what the part that is done first cost. A frame counts as 10 ms.
2. **Passing.** A transaction that has to wait steps out with its signer's later ones, and gets another turn in each pass. Waits now overlap.
   One that lacks funds or a nonce is dropped only when nothing before it is owed. One that needs over twice its gas plus 200,000 is dropped.
3. **Overdue,** after 4 s plus twice the cost. New work first stops for 0.4 s, in case it is what moves a transaction's keys. Then the 200,000 go, and so
   does whatever has had more rounds than 64 and one for each abandoned frame.

I did not put the stragglers in the pool. Its queues are by home chain, it has deadlines and refuses, and it does not keep the old order, so
each of those would have needed an exception. A pass is one loop over one list.

I first limited rounds to a constant. That drops honest transactions that move each other's keys, since only one gets through in a round. They
needed a frame each the first time too, hence the count of frames.

## Result

The audit's scripts, one run each on a development build, with a load average of 60 to 80 on 32 cores. "Before" is the audit's figure, from quiet machines.

| Case | Before | After |
|---|---|---|
| A payment behind 50 chasers is redone after | 12 s | 1.1 s |
| Behind 500 | Not in 30 s | 1.1 s |
| Behind 50 that turn to P-256 | 2.1 s | 1.1 s |
| The longest wait of other signers, beside 50 chasers | 2.9 s | 0.5 s |
| A redo with a stream that turns to P-256 | 40 s | 2.1 s |
| With a stream of chasers, and after the change a takeover in it too | 55 s | 7.1 s, and no violation |
| Random contended contracts at 2,000 tx/s, with a takeover | 10 to 38 s | 15 to 24 s in four runs, nothing dropped |

The last is no gain that I can show. That load fills this crowded builder with no fault at all, and a redo gets half of the time, so it takes about twice
the 10 s that it abandoned. No send waited over 8.3 s, but refusals came late, which `check` reports as `slow-refusal`.

The stream of chasers took two more changes. With passes alone its redo outlasted the run, twice.

- A successor tries the redo's first transactions in a child, in strict order, and each group could wait for 3 s. The sitting now has one budget. A
  transaction that crashes the builder only after many rounds of cold reads can get past it, as it could before with more rounds.
- The engine guesses as if a nonce were next, and reports missing keys before it looks. So each later nonce of a dropped chaser chased keys too, while the
  trial of its gas only said "invalid". Those are now refused for their nonce first.

## What is left

The bound is in gas and rounds, and gas is a poor measure of time. Thousands of transactions that spend the same gas on slower instructions keep the redo
open for as long as they run. Only their own signers wait for that, and transactions with authorizations.

## Late refusals in a long redo

An audit saw a quarter of a second's `redo_stalled` refusals take 2.4 to 3.4 s, where `check` allows 2.1. From the source we guessed two causes, and did not confirm either in a run.
Waiting senders were judged in the order in which they were parked, not by age. And one that had been spared was judged again when its revoked transaction stepped out.

| Option | Verdict |
|---|---|
| Refuse every such sender at the first deadline, 1.7 s | It would satisfy `check`, but refuse sends that a redo of 3 to 4 s serves today. Not built |
| Judge each at its own first deadline, and then not until the last, at 8 s | Built in `9da6e89` |

**It did not cure the fault.** In [the next audit](audit.md) two ordinary reorg runs passed, but `pile-up.toml` and one mint still failed, with refusals of up to 8.3 s.
A sender that is spared by a wrong estimate is still refused late, so the builder and `check` still disagree.
