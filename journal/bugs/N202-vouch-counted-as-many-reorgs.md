# N202: `check` took a vouch for 2⁵¹ reorgs

**Found by** a model reviewer, by reading. A history with a vouch had `branch-without-reorg`, even if the vouch was marked as a reorg.

**Cause.** The judge counted reorgs by how far the branch had risen. A vouch takes its branch from the clock.

**Fix.** The judge counts through every branch that a head or a reorg's notice showed. Each fault that is marked `vouch` lets one rise of 2²⁴ or more count as one.
With no such mark the rule is the old one. If no client saw the vouch's own branch, a reorg just after it cannot be told from it.

**Failed attempt.** The first fix took any such rise between two final records for one reorg. That hid an uncaused reorg that shared the vouch's fork, and a leap by a plain reorg.

**Tests.** `a_vouchs_branch_counts_as_one_reorg`, `a_vouch_hides_no_reorg_that_shares_its_fork`. **Cost.** None.
