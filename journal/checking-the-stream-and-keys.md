# An independent check of the stream, nonce keys and payments

A model that wrote none of them read each design, and then judged clients' records from real processes. The machine was overloaded throughout, so no time limit was judged.

## The stream, on paper

One item for each place, and the lease, both held. These did not, in the draft of [the wiring](stream.md). None was reproduced, and none was released.

| Id | Flaw | Answer |
|---|---|---|
| N1020 | A start dropped records that had no body, and still counted as proven. One damaged disk beside two slow ones could lose a receipt. | Records say what was acknowledged. A disk that lacks it is suspect, and a torn tail makes the survey wait. |
| N1021 | A vouched close and its new branch were two entries, so a restart between them hid the loss. | They are one. |
| N1022 | A stream might never close: ids were reused after a vouch, a holder with a hung disk won every survey, and no vouch applied without a doubt. | Ids pass the branch, failed holders are left out, and an impasse takes a vouch. |
| N1023 | A gateway took a chosen frame that the ledger lacked for one that was gone, and started again. | It asks only once the slot is sealed. |
| N1024 | A resend could take an earlier request's copy for its own, and so get a revoked receipt. | Hashes that were given up are remembered. |
| N1028 | Only the newest acknowledged body was looked for, so a disk that lost an earlier one was not suspect. | Any counts. Damage to the last write was [N940](bugs/N940-damaged-last-write-passes-for-a-crash.md). |

## Other finds

| Id | Flaw | Answer |
|---|---|---|
| N1025 | A publisher could store an export after attesters had told a restore how far they might sign. | [They go by the archive](attesters-and-the-archive.md). |
| N1026 | On an upgraded network a key's second transaction can run without its first, if the account's own nonce moves. | The manual says so. |
| N1027 | Sends with different keys and one nonce replaced each other in the builder's pool. | The pool goes by key. |
| N1029 | A new test file took the name of the one for N544, N545, N682 and N689, and so deleted its tests. | They are in `equal-payments.test.mjs`. |

Nothing failed when those tests vanished. Only reading the removed lines showed it.

## On processes

Each run had three gateways, two builders and three or five voters. Clients sent rivals, copies and early nonces to random gateways, and read from another straight after a receipt. The judge was a script that shares no code with `check`.

| Subject | Faults | Judged |
|---|---|---|
| The stream | Kills, pauses, reboots, wipes, an old disk after a full stop, cuts, double reorgs, changes of voters, and restores with a minority of disks gone | No receipt was lost or changed, no read was stale, and no refused send ran. |
| Nonce keys | The same, and competitors that emptied an account. One network began under rules 5. | Each key's nonces ran once and in order, failed entries included. |
| The package's sender | A proxy that repeated sends, dropped replies and made errors up | No payment was made twice, and none that failed was made. |
| Feeds of receipts | Reorgs, takeovers and failed entries | What was left after removals equalled the final blocks. |
| Payments | One cursor across a follower and a history server, which were killed at random with their indexers | Each came once, and a contract's payments added up to its balance on four chains. |

`tests/hosts/run.py` also cut all power three times with the stream open, and `check` found nothing in 68,000 sends.

The script has no planted faults, so its silence is weaker evidence than that of `check`. Not tried: a vouch with the stream on real processes, keyed bytes that a real 0.5.0 had run, attesters on a live bridge, pruning, and priority calls in a surge.

## Judges that had been loosened

| Change | Verdict |
|---|---|
| [N723](bugs/N723-inherited-competitor.md) | It excuses any probe with no receipt, and not only competitors. The generator would have to record which those were. |
| [N891](bugs/N891-unheard-refusal-of-a-pending-copy.md) | Its excuse never ended. It now lasts 10 s. |
| K37's sign in `tests/known-sizes` | Any refusal shows it, so a fix would pass unnoticed. |
| Promise 8's second copy | It is weaker, and trades lateness for viem's false success. |
