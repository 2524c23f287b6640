# N202: `check` took a vouch for 2⁵¹ reorgs

**Found by** a model reviewer, by reading. A history with a vouch had `branch-without-reorg`, even if the vouch was marked as a reorg.

**Cause.** The judge counted reorgs by how far the branch had risen. A vouch takes its branch from the clock.

**Fix.** A rise of 2²⁴ or more counts as one. A vouch that is not marked is still reported, like any reorg that nobody caused.

**Test.** `a_vouchs_branch_counts_as_one_reorg`. **Cost.** None.
