# N80, K6, K11: a redo dropped and reordered what had done nothing wrong

**Found by** model testers of recovery and of the known bugs. One reorg dropped up to 569 of 900 calls that needed their old gas and eight cold reads (N80). A call that needed more gas was dropped
after a second (K6). Five seconds of long calls were enough to run an allowance's use before its grant (K11).

**Cause.** The redo gave up its order after 1 s, whatever slowed it. It then counted a round against a transaction whenever that missed new keys, although others had moved them.

**Fix.** One notion, *costly*, replaces the two gas limits, the count of frames and the pause before being overdue.

- A round counts only if nothing has executed and no slot has been sealed since the last. A proof of cost lapses when another of the redo's transactions executes.
- The order is kept until costly transactions have held it up for 1 s, or for 15 s plus 10 ms a frame. Only after that time is anything valid dropped, and only the oldest that is owed.
- Since rounds that others spoil no longer count, new work could starve the oldest for ever. So it gets a *solo*, in which nothing else runs (`redo/solo.rs`).

| Option | Why not |
|---|---|
| Never give up the order | One call of 28,000 gas that turns to 7,600 dependent reads holds every revoked payment for minutes. |
| Never drop | Hundreds of those keep the redo open for hours, and everything with an authorization waits for its end. |
| Earn time by the gas that is redone | An ordinary large redo would earn most of an hour. |

My first version gave a known chaser a new solo each time its proof lapsed, which paused new work for nothing. It now gets none until the redo is overdue.

A run with 1,000 chasers then showed a bystander waiting 10 s, and 3.5 s on the old code. The execution thread took the shards' answers before submissions, and they never ran out.
It now gives the others a turn, and the longest wait was 0.8 s. No test in the repository covers that. On four crowded cores that redo took 68 s against 8 s, and a payment behind the chasers 5.5 s against 1.6 s.

A model reviewer then found that a solo could last 12.8 s, and that the change had loosened tests. On the bench, an unrelated send waited all 12.8 s: the builder refuses it after 8 s, but a gateway that has
given out its hash offers it again. The longest solo is now 6.4 s. The same work showed that a solo stood idle once its slot was too old for the sends that waited, since it also put off the seal.
Those sends no longer count during a solo, and a slot in which nothing may run is always sealed. The tests have their workload back, and their bounds but one: a payment behind a chaser now waits up to 1.8 s, not 1.2 s.

**Tests.** `transactions_that_move_each_others_keys_are_not_dropped_however_long_they_take`, `a_slow_redo_of_what_costs_the_same_keeps_its_order`, `one_that_needs_far_more_gas_is_redone_if_it_ends_in_time`,
`gas_alone_drops_a_call_only_if_it_has_grown_and_the_redo_is_overdue`, `those_that_wait_until_the_redo_is_overdue_are_dropped_for_their_gas`, and those in `redo/tests/passes/solos.rs`.

**Cost.** A slow redo of honest work holds the revoked transactions behind it, and their signers, for up to 15 s plus 10 ms a frame. A chaser is dropped then, not after 1 s. Transactions that
stay under both limits and move each other's keys are never dropped, so their redo takes one round after another for as long as that needs.

A solo makes every new send wait, for up to 6.4 s where the longest pause was 0.4 s, and makes its slot that much longer. Only a transaction that four shorter solos did not settle gets the longest. A successor
starts again at 0.4 s. One that needs more than 6.4 s of still state stays owed, and keeps getting solos, for as long as others move its keys or the shards stay slow.

**Left.** An overdue redo still reorders, and drops a costly transaction that is valid. New work still passes after 0.5 s, which promise 10 needs, and then timestamps over 13 s old move.

**Why the rest stays.** A model fixer looked again, and changed nothing. A reorg can turn a cheap call into 7,600 dependent cold reads, which no prefetching shortens, and one user can plant hundreds of such calls.
Until one has run, nobody knows what it writes. So whatever comes after it either waits for it or passes it: keeping the order (K11) lets that user hold every revoked payment, or all new work, for hours.
Never dropping (K6) keeps the redo open as long, and with it every transaction that has an authorization. A limit on each signer does not help, since keys are free, nor one by gas paid, since the calls were cheap.
Dropping only while something waits for the redo would spare such calls on an idle network alone. Handing them to the pool as new work would end the redo, but the pool refuses them for the same reads.
