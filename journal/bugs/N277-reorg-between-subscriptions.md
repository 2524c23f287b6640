# N277: `check` wanted a notice of a reorg that came while nobody was subscribed

**Found by** the simulation, as `revocation-hidden` in 4 of about 200 seeds, each with a blackout.

**Cause.** The reorg came about a second after the gateways had restarted, before `load` had subscribed again. No revocation was hidden: in seed 43 the senders of all 119 revoked receipts
learned of it, and got new ones. A subscription does not replay the past, and the history did not show when there was one.

**Fix.** `load` records each lapse: the last branch that the lost socket showed, and the first that the new one showed once subscribed. A reorg needs no notice only if its branch falls in
a lapse on every gateway, and each began near a fault other than a reorg. The rules for single transactions are unchanged. The simulation's own excuse is gone.

**Tests.** `a_reorg_needs_no_notice_only_if_faults_had_cut_every_subscription` in `check`, and `a_lapse_lasts_from_…` in `load`.

**Cost.** One lane of `load` parses ten statuses a second from each gateway.
