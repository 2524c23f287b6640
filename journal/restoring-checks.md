# Restoring the checks that 0.6.0 loosened

A review listed each test that became less strict between 0.5.0 and 0.6.0. A model that wrote none of those changes judged these by reading them, and restored the first group.

## Restored

| Check | Now |
|---|---|
| The simulation excused any late outcome for 17 s after a blackout in a surge on small slots. | The excuse is gone. None of the seven seeds in CI that have such slots and a surge met a blackout. [N436](bugs/N436-full-slots-after-a-blackout.md) has an expected failure that provokes it. |
| The makers' test ignored eleven kinds of violation, and wanted one send judged alone on its key. | It wants a clean `check`, and over 100. Every run had 144. |
| A stalled builder's refusals could take 60 s. | They must come at 600 to 700 ms, on a clock that moves only when the runtime does. |
| Any probe with no receipt could keep an old timestamp. | Only one that the history marks as a competitor can. |
| No test bounded the gap in receipts across a move to new rules. | The test that rolls to the next release's build allows 2 s, through the move. It saw 80 ms. The simulation cannot move until there are rules 7. |
| K38 could show as either of two violations and K37 as any refusal, beside nine kinds of lateness. | On eight overloaded cores no one sign came in every run. So `workloads/slow-redo.toml` provokes both: a saturated builder's redo takes as long as its work did, at any speed. K37 must show as `redo_stalled`, and K38 as `slow-outcome`, which took 26 s of 10. Only the four kinds that the issue lists may come with them. The two overloaded runs stay, and must give no wrong answer. |
| CI ran `--overlap` only with a planted bug. | It runs two plain seeds too. The three single seeds that failed before the release stay out, because each build gives a seed another run. |
| A test required a clock that is 23 hours ahead to be believed. | It is K12's expected failure. |

## Judged

| Change | Verdict |
|---|---|
| 5% of the log's storms may need a vouch, not 1% (9fe57e1e). | **Sound.** The rate is about 1%, so the old bound was a coin toss. Each vouch is now judged by what the storm did. |
| That judge lets the log wait for a builder that kept running and never heard it (ed8b9ba6). | **It hides a needless outage.** That builder made no frame, so no receipt is at stake. The log cannot know that, because a builder does not say how long it has run. The wait is safe, and stays a known issue. |
| After a lost frame, a restore voids the later transactions (6f9b7f81). | **Sound.** The old test required a redo that used up nonces, and the new ones are stricter: every listed transaction must then succeed. [N761](bugs/N761-void-transactions-have-expired.md) is the price. Its "fix to build" is the option that [N511](bugs/N511-restore-burns-nonces.md) rejects, since a kept transaction can make a lost one revert. That needs an answer first. |
| The gateways' decoded bytes rose by 35% (f2d1553d, 0a0788ce). | **Explained in outline, and kept.** Each full gateway rose by 400 bytes a transaction, and the two builders, of which one follows frames, by 340. Verifiers and chain nodes read the same parts and rose by 2 to 4%, so smaller parts are not the cause. A follower now decodes five coded shares, which is 5/3 of a body, and each frame's header with them. The two were not counted apart. |
| The leader is cut off after 3 s and once the archive has caught up, not after 1 s (ebf3051c, 70f1e1fa, 452d2d79). | **Sound.** The full disk still lacks the newest bodies when it must lead, which is the subject. At the raced moment, the entry's only holder is unreachable, and waiting is right. No test keeps that moment. |
| Each path in 20 storms of 64, not of 40 (e34d5d14). | **Sound.** It counts coverage and no promise. At a rate of a half, the old floor failed 44% of the time and the new one 0.1%. The path that nearly all storms reach could fall to a third unseen. |
| Data from before 0.4.0 may answer "index is being rebuilt" for 120 s (65292a27, 7af97944). | **Sound.** Only that error is waited out, only for those releases, and a null or a wrong answer still fails. |
| Any of a signing port's connections 551 to 600 may be the refused one (76a35981). | **Sound.** The limit is 512, one must be refused by the 600th as before, and another client must still be served. |

## Checks that the fixes loosened

A model reviewer who wrote none of the fixes read every change to an existing test, judge or promise since 0.6.0. It proposed these edits.

| Test | What was looser | Now |
|---|---|---|
| The `Backups` and `Vouched` finales | Their new branch was optional, and its note let any redone result change. | The branch is demanded, and results must stay. |
| `check`'s resends | Half as many asked for a receipt, and "already executed" excused a later refusal. | As many ask as before, and that answer excuses nothing. |
| `backlog.rs`, a burst of 28 large frames | Its limit went from 500 ms to 2 s, and any number of bodies could be sent again. | 1 s and four bodies. In twelve seeds the worst took 842 ms, and sent two again. |
| The cluster harness | It retried every -32011. | It retries none that is a refusal for load. |
| `vetoes.mjs` | A lease of 5 h was judged after nearly 8 h. | It is judged 180 s after its end. |
| `cluster/resends.rs` | Three separate refusals passed for a shared one. | Exactly one send must be forwarded. |
| `doubt.rs` | Its vouch could lapse. | It must succeed. |
| `cluster/exports.rs` | It no longer looked for the exports that were set aside. | It does. |

It found these looser for a sound reason: `upgrade.rs` stamps 0.6.0's disks, since copies now begin a new branch. A resend may share a pending send's refusal (N1421). `known-sizes`' pile-up and million-revoked demand no sign, and allow the same lateness as before. In `vetoes.mjs`, one attester may veto if it lacks the slot. Two suites stop the relayer while an attester lags (N1781).

No check catches a false "already executed", as none did in 0.6.0.
