# N1354: a proposal passed 1 MiB, and cost the builder its epoch

**Found by** a model's review of the design, and shown by a model tester of limits with 12,000 sends through 14 gateways.

**Cause.** A proposal took up to 64 items whatever their bytes, and each item lists every copy of its sends. The leader's refusal is fatal.

**Fix.** A proposal also ends by its bytes.

**One frame alone** passed the limit if it listed about 90,000 copies. Each copy now counts towards the bytes at which a frame ends, so a frame lists at most about 50,000. Leaving copies out of the list was not chosen: a gateway that only sends would never hear of its copy's outcome. The test is `a_frame_ends_before_its_copies_are_too_many_for_an_entry_of_the_log`.

**Test.** `a_proposal_ends_before_it_is_too_large_for_the_leader`.

**Cost.** The builder counts each item's bytes. The leader now counts them too, where it encoded the command to measure it.
