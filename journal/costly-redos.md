# A transaction that is cheap at first and costly in a redo

## The problem

Admission judges a transaction by what it costs when it first runs. A redo runs it again on other state, in strict order, with everything
else behind it. [An audit](audit.md) wrote a contract that stops at once if `prevrandao` is the one that its caller saw, and otherwise follows
7,600 dependent storage keys. One such transaction of 28,100 gas and a reorg left the redo unfinished after 100 s. With P-256 calls in
place of the keys, a redo of 16,000 took 70 s. New work had limits for both. The redo had none, since it had nobody to refuse.

## Options

| Option | Verdict |
|---|---|
| Move it to the end of the redo | The only durable progress is one cursor, so a deferred transaction would be lost at a takeover. Its sender's later nonces would have to move too. |
| Drop whatever takes over some time | It would drop honest heavy transactions, and on a busy machine light ones. An attacker could get others dropped by filling the side threads. |
| Blame the contract once it has cost too much | An attacker routes through a popular multicall, and its honest users are dropped. |
| Run a copy with a lower gas limit first | The contract can read its gas, and behave. |
| **Compare it with itself** | Chosen. The record says what gas it used and which keys it touched. Those keys are fetched together, so the same path needs no dependent rounds and the same gas. |

Only the last was built. Gas is compared by running the machine with a counter that the contract cannot see, and only for a transaction
that the engine has already found long, so ordinary redos pay nothing. The first 2 s of a redo drop nothing, so a lone honest
transaction whose path has grown is kept.

## Result

The audit's script ran with one transaction that chases keys, with fifty, and with fifty that call P-256. Another user's payment
behind them was redone after 2.0 to 2.5 s. That is one run each, on a development build and a busy machine.

Trials had the same hole: a suspect that chased keys got one key a round for 10 s, was ruled untried, and was tried again for ever.

## It first dropped innocent transactions

To deal with many chasers at once, I counted rounds for every waiting transaction whenever the cursor had not moved. But one that is not
yet at its turn only guesses, and its guesses change as the keys of those before it arrive. The next audit found 52 cheap transactions
dropped in one redo. Now only rounds at its own turn count, and only if no new frame has changed the state since. After four misses
nothing passes it, which also lets an honest transaction on a busy counter through.

That made chasers dearer: fifty took 12.4 s where they had taken 2.1, and a stream of them held a redo for 54 s where it had held it for 15.

## A redo that never ended

A third audit met a redo that stood still through three takeovers. Its next transaction had many EIP-7702 authorizations and a nonce that
was no longer next. The engine asks the machine, with a small budget, why such a transaction is invalid. The machine answered "too long" for
the authorizations before it had looked at the nonce, so the question was asked for ever. It now checks the sender first. And since
no list of causes will be complete, a transaction that has held a redo up for 20 s is dropped.

## What is left

Chasers cost up to 64 rounds each, and a transaction that stays
just short of being long costs up to 6 ms. Thousands of those still make a redo slow. Other signers pass it meanwhile, and those who must wait are refused at
their deadline. A bound on the whole would need a redo that can give up its order.
