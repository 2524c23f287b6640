# K15 and K16: a transaction that crashed the builder crashed its successors

**Found by** a model reviewer of the known limits. A model tester showed K15: the first gateway was killed, the client resent through another 2 s later, and the standby died too.

**Cause.** Only gateways named suspects (K15). In a redo, a suspect whose trial had waited about a second for keys went on untried, under every successor (K16).

**Fix.** The builder tells the standbys the first eight bytes of each hash before a batch reaches its pool. They keep its last 10 to 20 s of those, and try any of them that comes, however much later.
It also appends them to a file in its data directory, unsynced, for its own next process.

A redo's trial keeps in step with the redo. The child runs each offer before the builder does, in the same slot, and goes on to the next meanwhile. Every key that it has copied is owed until the last suspect is redone, so new work cannot change it,
and a failed entry voids what the child had cleared. No suspect goes on untried. The trial has no timer: its waits for keys count against each transaction's allowance, so the redo's own budget ends it.

| Option | Why not |
|---|---|
| Try everything while a gateway has not greeted | A restarted gateway greets and names nothing, and a dead one would slow every send for good. |
| The dying builder names its frame | An abort leaves no time, and a file stays on the dead builder's machine. |
| A lone builder tells the log | A new message, and a round trip for each batch, where a file serves. |
| A trial that runs ahead of the redo, and gives up after 0.85 s, or 3 s more once two builders have died | The first fix. A slow culprit got through, as did one that needed what new work wrote. With no limit it never ended ([N164](N164-trial-with-no-limit.md)). |
| Doubling that time with each epoch | Builders that are restarted more often would never end the redo. |
| The execution thread waits for the child | The state is then still by itself, but a child that hangs stops every send. |

**Wrong guess.** The child was at first given every key that any suspect missed. Ten calls that guess a thousand keys a round made that quadratic. Now only the next suspect gets all of them, and a child starts afresh at a million values.
That was not why their trial never ended, though. The view had evicted keys that the child still had, so the dry run that should have failed them never got far enough. It now waits for those keys.

**Tests.** `a_transaction_that_killed_the_builder_spares_the_standby_…`, `a_transaction_that_killed_a_lone_builder_spares_the_next_…`, which was an expected failure, and `redo/tests/costly/trials.rs`, which replaces K16's two.
Two of its five were seen to fail, with keys left unowed and with writes left uncopied. None fails if a failed entry voids nothing.

**Cost.** Each batch waits for one round trip to the standbys, 4 ms at most. A standby keeps about 15 MB at 40,000 tx/s. After a takeover, a resend of what was refused in those seconds has a trial too. Each batch also waits for one write to the page cache, within the same 4 ms.
At first the child and the builder took turns, and `takeover-during-redo` took 6.5 s to redo against 4.4, on three busy cores. So they now overlap. It then took 7.3, 4.8 and 5.5 s, against 6.2 and 3.4 before the fix, under a load too uneven to tell them apart.
That workload hid the worst cost. Calls that steer each other's cold keys cannot overlap, and each key takes two or more round trips to the child. With a second reorg, their redo took 5.7 to 7.0 s, against 1.0 to 2.4 s on 0.4.0,
and refusals took up to 8 s. That is [N695](N695-trial-slows-a-steered-redo.md), which is open.

**Left.** A lone builder's replacement on an empty disk can die once more. A redo's bounded dry runs, on the plain machine, still happen in the builder once its budget is spent. A successor has a new budget, and so tries that transaction first.
`known_k15_…` and `known_k16_…` show those two.
