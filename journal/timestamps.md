# Whose clock sets the timestamp

## The problem

In 0.1.0 the builder read its own clock at each seal. Timestamps never decrease, so three seconds of a clock that was a year ahead froze time on every chain.
A builder also went on with whatever slot was open, so after a stop of 30 s new transactions ran under a timestamp 32 s old.

## Options

None but the last was built. Each of the others fails on one wrong clock.

| Option | Fails when |
|---|---|
| The ledger limits each step, say to a slot's length and a bit | The network was stopped for a day and must jump. A fast clock also still gains a little each slot. |
| The leader stamps each seal | The leader's clock is wrong. The builder would also wait a commit before it could run anything in the new slot. |
| The leader checks the builder's stamp against its own clock | The leader's clock is behind, which stops all seals. A builder that is behind is not caught. |
| The builder takes the median of three voters' clocks, four times a second | Two clocks are wrong. |

The builder's own clock is left out, because it often shares a machine with a voter and would give that machine two votes. It only breaks the tie when
just two voters answer. Between readings it counts on with the monotonic clock, so the sequencer still reads no clock and its simulation has time.

Version 0.3.0 replaced the median, so that [two clocks may be wrong](bugs/K12-two-wrong-clocks.md). Since then [the voters count the time](network-time.md).

The leader also refuses a seal that is 5 s ahead of every voter that answers. That is for a builder's bug, not for its clock. It is outside the ledger, so old entries apply as before.
A seal whose timestamp is behind the open slot's changes nothing and passes, which is how a network that 0.1.0 left in the future goes on running.

I nearly missed a third clock: `plan` wrote its machine's time into genesis. Slot 0 now has timestamp 0, as on Ethereum, and slot 1 is sealed empty at once.

## Old slots

The builder runs nothing under a timestamp over 10 s old, and seals first.
With slots longer than 10 s, a transaction that arrives late in one ends it early.

Between readings it counts on by the machine's uptime, which [includes a suspension](bugs/N678-suspended-builder-runs-at-an-old-time.md).

## A redo keeps its timestamps

A reorg opened its branch at the old tip's timestamp, so a transaction with a deadline of 5 s reverted in a reorg of three slots.

| Option | Verdict |
|---|---|
| Run the whole redo under the earliest time | It breaks time locks instead of deadlines. |
| Give each transaction its own time | Blocks would no longer have one timestamp. |
| **The redo names each later time, and the builder seals when it gets there** | Built, as `RedoSource::Time`. Only under version 2 of the rules, so 0.1.0's log replays unchanged. |

Two promises conflict here. New work may not see a timestamp that is 15 s old, and three slots back is already up to 11 s. During a redo the builder
allows 13 s instead of 10, and past that new work wins. So it is exact for a redo that gains on the clock, and a best effort for one that does not.

The builder's simulation found my one mistake: a second, deeper reorg ran the rest of the first redo under too early a time.
