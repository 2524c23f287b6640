# K15 and K16: a transaction that crashed the builder crashed its successors (fixed in part)

**Found by** a model reviewer of the known limits. A model tester showed K15: the first gateway was killed, the client resent through another 2 s later, and the standby died too.

**Cause.** Only gateways named suspects (K15). In a redo, a suspect whose trial had waited about a second for keys went on untried, under every successor (K16).

**Fix.** The builder tells the standbys the first eight bytes of each hash before a batch reaches its pool. They keep its last 10 to 20 s of those, and try any of them that comes, however much later.
Once a redo has outlived two builders, its trial gets 3 s more. At first it had no limit, which caused [N164](N164-trial-with-no-limit.md). A builder that starts during a redo counts as one, since it cannot know how many there were.

| Option | Why not |
|---|---|
| Try everything while a gateway has not greeted | A restarted gateway greets and names nothing, and a dead one would slow every send for good. |
| The dying builder names its frame | An abort leaves no time, and a file stays on the dead builder's machine. |
| No time limit on any redo's trial | After one ordinary takeover, a call with thousands of dependent reads would hold every revoked payment. |

**Tests.** `a_transaction_that_killed_the_builder_spares_the_standby_though_its_gateway_is_gone`, `a_thorough_trial_convicts_one_that_crashes_only_after_many_rounds`
and `a_redo_that_has_outlived_two_builders_is_tried_thoroughly`.

**Cost.** Each batch waits for one round trip to the standbys, 4 ms at most. A standby keeps about 15 MB at 40,000 tx/s. After a takeover, a resend of what was refused in those seconds has a trial too.

**Left.** A lone builder has nobody to tell, so it dies once more, and the second gateway then names the culprit (`known_k15_…`). In a redo, one successor can still die before the thorough trial.
A culprit that needs what new work wrote after the child copied it, or more time than that, still gets through (`known_k16_…`). Letting nothing pass a redo on trial would break promise 10.
Doubling the trial's time with each epoch, up to 24 s, was written and taken out: builders that are restarted more often than that would never end a redo with one such call, as in N164.
Not tried: running each offer in the child just before the builder does, with the state kept still between the two. That would close both gaps.
