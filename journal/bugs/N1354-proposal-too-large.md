# N1354: a proposal passed 1 MiB, and cost the builder its epoch

**Found by** a model's review of the design, and shown by a model tester of limits with 12,000 sends through 14 gateways.

**Cause.** A proposal took up to 64 items whatever their bytes, and each item lists every copy of its sends. The leader's refusal is fatal.

**Fix.** A proposal also ends by its bytes.

**What is left.** One frame alone passes the limit if it lists about 90,000 copies.

**Test.** `a_proposal_ends_before_it_is_too_large_for_the_leader`.

**Cost.** The builder counts each item's bytes. The leader now counts them too, where it encoded the command to measure it.
