# The independent check of 0.6.0

A model that wrote none of the release checked commit 3f8c2521. It found no lost data and no wrong result. It found one outage, one slow recovery and two misleading texts.

The machine's 32 cores had a load of 80 to 750, and it once ran out of memory. So no time limit is confirmed here. [The last section](#the-final-build) says what was repeated on the final build.

## Finds

| Id | Fault | State |
|---|---|---|
| [N1172](bugs/N1172-full-disks-stop-seals-again.md) | Two log disks that filled suddenly stopped all seals. | Fixed. The case passes on the final build. |
| [N1171](bugs/N1171-a-refill-synced-eight-bodies-at-a-time.md) | A voter with a new disk stored eight frames a sync. | Fixed |
| N1173 | With one voter's disk left, `restore` said to start the nodes, and left out the vouch that they then wait for. | The message names it. |
| N1174 | The steps to resume a feed of receipts could be read as comparing block numbers, which keeps revoked receipts. | The manual says to compare hashes. |
| N1170 | During a redo, a key's next nonce got `earlier_nonce_refused` where the manual says that it waits. A copy of the revoked nonce had probably been shed. | Open. One send met it, and the later runs were not searched for it. The resend ran. |

## Clients' records

Each judge but `check` is a script that shares no code with the product.

| Judge | Promises | Faults | Final transactions | Result |
|---|---|---|---|---|
| `check`, after `tests/hosts/run.py` | 1 to 15 | Three cuts of all power, one of the builder and the leader, cut links, a reorg | 80,538 | No violation |
| A new script, in four runs | 2, 6, 7, 8, 14 and 15, nonce keys, signed expiries, priority calls, both feeds of receipts, and readiness | Kills, pauses, cut links, wiped and slow disks, lost unsynced writes, reorgs with rivals, late copies and surges | 34,488 | None. Each run caught 12 planted errors. |
| 0.5.0's judge of a record, in two runs | Sends, reads, feeds, proofs and followers | Those, and old disks, changes of voters, shards and settings, and lying builders | 8,323 | None, but that the first run did not know code -32010 |
| An older audit | 1 to 15 | Five takeovers, and a reorg while every copy of a shard was wiped | 5,119 | None, once coin logs, which it does not know, were left out |

The new script aimed at what had no independent run. After 30,422 removals, each feed of executed receipts equalled the final blocks. With no fault, five surges shed 510 sends and none of 2,357 priority calls. Those led 1,958 of 1,960 mixed frames. No key's next nonce was refused after a lasting receipt (N951), and no gateway stayed ready for 7 s without answering reads (N1073).

A first run with power cuts ended before its check, probably because of N1171. A whole audit was stopped after 20 minutes, before it had judged anything.

## The soak

Tidewater's mix ran for an hour at 2,000 tx/s, with 100,000 users, 100 feeds, an archive and 17 faults. Each node's cache was 192 MiB, so that it would fill. No node was restarted after 13 minutes. The archive was pruned under load.

| Anonymous MiB after | 10 min | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| Builders | 624, 615 | 777, 794 | 839, 863 | 844, 917 | 844, 918 | 845, 924 |
| Gateways | 629, 639 | 502, 726 | 578, 756 | 640, 776 | 770, 776 | 772, 776 |
| Largest log node | 233 | 295 | 332 | 333 | 358 | 368 |
| Largest chain node | 711 | 887 | 917 | 935 | 1,019 | 1,019 |
| Largest verifier | 82 | 86 | 86 | 86 | 86 | 86 |

Builders, gateways and verifiers level off. No node grew by over 3% in the last ten minutes. Chain nodes still rose by steps of up to 84 MiB, as in [the earlier soak](soak.md), so an hour does not show their ceiling. Threads and descriptors rose and fell with the load, and stayed near or under 135 and 250. Each chain node's disk stayed at 1.2 to 1.3 GB, and each log node's near or under 100 MB.

`check` replayed 7.1 million transactions, and found no wrong receipt, read, root or feed. It did report promise 8: 132,835 late outcomes, 20 seconds of late refusals, and a collapse in the minute when the machine ran out of memory. 29 sends of that minute count as `silently-dropped`. The history shows that each had lost a connection and was then refused, and that none ran.

## The simulation

Seeds 1000 to 1308 ran, and none failed. At least 13 showed K44 or N275. The aim was 10,000, but they had only idle cores. Seed 2006 then failed `not-resumed`: after a power cut with one voter dead, a suspect voter took 7.8 s to catch up, and the log served after 11 s (N1175, open).

| Planted bug | Caught by | Without it |
|---|---|---|
| `SkippedRefresh` | 6 of 6 seeds | `--overlap` gives that scenario with no bug. Five of six seeds pass, and one shows `cross-chain-shed` (N1176, open). |
| `ReadBehindStream` | 3 of 32, as `stale-read` or `receipt-changed` | Those three pass. No test plants it, nor `HastyReorg`. |

## Earlier cases

Of 259 small cases from earlier testers, 227 were right as they came. Those that need a running cluster were not run.

| Cases | Outcome |
|---|---|
| 16 | Right once their set-up was adapted. Most needed `resend`, or a damaged frame, since every voter now has them all. One no longer overfills its batch of polls. |
| 2 | N1172 and N1173 |
| 2 | They show limits that the manual states: a lost poll, and receipts of the last half second when every voter goes back to a copy. |
| 10 | Not judged. They need idle cores or more memory. |
| 1 | A chain node with a lowered cache took 169 MiB beside its twin's 123, where the case allows 40 more. Before [N710](bugs/N710-lowered-cache-is-ignored.md)'s fix that was 555 beside 269. |
| 1 | Not run, since it needs a release that 0.6.0 refuses as a peer. |

## Judges that had been changed

| Commit | Verdict |
|---|---|
| cb6f0cbf | Looser than it had to be, since any of a maker's other keys excused a refusal. [It is tightened](bugs/N1075-a-resend-outran-its-sender.md). |
| 3f8c2521 | As strict. The calls, limits and assertions are the same, and each call must still be revoked. |
| 9fe57e1e | Stricter for each vouch, which nothing judged before. Its bound on their number is looser, 5% for 1%, and a new test covers what that bound could catch. |

## The final build

Another model, which wrote none of the release either, checked a release build of 452d2d79. It found no lost data and no wrong answer. Each cluster had four cores, which it shared with its clients and the whole CI. So this confirms no time limit either.

| Judge | Faults | Final transactions | Result |
|---|---|---|---|
| The script for keys, priority calls and feeds, in four runs | As above. One run resent revoked keyed sends during redos that shed 879 sends. | 34,652 | No violation. None of 1,062 such resends was refused. |
| `check`, after `tests/hosts/run.py` | Two cuts of all power, two of the builder and the leader, cut links, a reorg | 74,787 | No violation |
| 0.5.0's judge of a record | As above | 6,661 | No violation |
| `bench`, scaled down: `four-books` twice, `bots`, `v3-rush`, `tangle`, `contended-reorg` and `makers` | Up to nine a run: reorgs, a paused builder, and kills of the builder, the leader or both | 993,983 | No wrong receipt, read or root, and no refused send ran. Four runs broke time limits. |

**Late answers (N1220, open).** Those four runs were overloaded, and had three reorgs and four faults of the builder in 30 s. Refusals of sends made during a redo took 8 to 12 s, where promise 8 allows 2.1 s. In two runs, 589 outcomes in all missed the limit of 10 s, and the slowest took 12.7 s. `tangle` also delayed bystanders once, against promise 12. This resembles N695. No run of an earlier build finished, so it is not known whether this is new. No count shows how often contended frames overlapped.

**N940.** Two voters gave a receipt while the leader was paused, and then every node was killed. One of the two stayed down, and the other's last body was flipped or cut. All six such receipts stood once the absent voter returned. Where seals were watched, the log waited for that voter, and with no damage it went on alone.

**The history server** gave a follower's answer to all 1,131 lookups, log searches and lists on a whole or mended index, through 76 kills of indexers. In 60 rounds, objects of the index or the archive were deleted, cut, flipped, zeroed or swapped. Of 3,600 reads, 2,152 were right and 1,448 were errors, so none took damage for absence. `archive prune` ran eight times, but had nothing to delete.

**Cases.** 21 of the 22 in `remaining`, `moves` and `proxies` were run and are right, one with its adapted set-up. So is N1172's, with 12 seals in 30 s. A chain node that began with 2 million keys peaked at 99 MiB after `import`, and at 817 MiB with `--alloc`. An imported `ERC20Votes` balance moves with `--first-block`. That case drops the dump's height, so it still reverts without the flag.

**The simulation** ran seeds 20000 to 20412 afterwards, and two failed. Seed 20032 had slow refusals among overlapping faults, like N1220. In seed 20139 no subscriber heard of a reorg that came 1.6 s after a power cut had ended every subscription (N1241, open). Both gateways applied that reorg, and no receipt, status or read was wrong. One subscription had not yet resumed. The other's socket showed the new branch in a status, and ended 91 ms after the reorg with no notice. A client that follows the manual then asks for its statuses, so it misses nothing. Why that socket ended is not known.

**Not run:** the lowered cache's case, the ten cases that need a quiet machine, and the soak.
