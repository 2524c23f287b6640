# N941: the storms counted vouches, and judged none

**Showed.** With the [commit stream](../stream.md), 3 of 200 storms needed a vouch, and the test allowed 2. No promise broke.

**Cause.** The new calls changed every seed's faults. In each of the three, the storm kept one voter of three from its first entry and then wiped another, after receipts had been given. The builders that knew of those had lost their processes. Two empty disks of three must then [wait](N116-election-in-doubt.md).

| Seed | The voter that never had an entry | The wipe |
|---|---|---|
| 77 | Paused from 0.7 s | At 5.1 s |
| 118 | Cut from one voter from 0.6 s, until two power cuts | At 2.6 s, as the voters started |
| 169 | Cut off from 1.1 s until 5 ms before the wipe | At 2.9 s |

At a true rate of 1%, a limit of 2 in 200 fails one time in three. It also let two needless vouches pass.

**Fix.** The product is unchanged. The storms now judge every vouch: most voters' disks had no entry just after some loss, and each builder that is waited for had lost a process. The limit on the count is now 1 in 20, and only ensures that most runs have no operator.
The old limit would also have noticed a log that is slow to fill an empty disk. `a_voter_that_was_away_since_genesis_has_entries_soon_after_it_returns` checks that directly.

**Also seen.** With frequent snapshots, one seed of that test took 9.5 s. The leader's snapshot was lost in the cut, and it sent no other until that call ran out. After a failed call, the leader now sends a snapshot only once the voter has answered a small one. `so_does_one_that_needs_a_snapshot` shows it. Asking before every snapshot failed: with that round trip more, a far voter never caught up with the simulation's frequent snapshots.
