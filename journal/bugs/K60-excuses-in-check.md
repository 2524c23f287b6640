# K60, K61 and K62: `check` excused too much (fixed in part)

**Found by** the model that listed the known bugs, by reading.

**K60.** Any torn probe was excused between a `half_call` and its reorg. That fault empties one chain's part of one frame, so now only this is excused:

- a probe lacks exactly one far chain, the same in every read;
- the reorg abandoned it, it was sent before the first tear was seen, and it had no receipt before the fault unless it was then redone;
- the sum lacks what some number of such probes can have moved;
- all of it is on one branch. If an operator's reorg raced the fault, that is the first or the second, where it was both.

The frame itself is in no final record, so a probe that ran just after it cannot be told from one in it.

**K61.** Any earlier refusal of a pending transaction excused its resend's. It must now be that gateway's own, heard since the status was asked for, unless that gateway had a copy whose end nobody heard.
The 100 ms stay: a refusal just before the resend came and one that it shared reach the client alike. So the gateway's rule has a test on a real cluster, beside the table in `verdict.rs`.

**K62.** A resend that gets a receipt which clients already knew to be revoked is now `receipt-changed`. Wrong drops were already judged. The rest is open:

| Not judged | Why |
|---|---|
| Values read on an abandoned branch | Its records are gone, and its open slot never had one. `load` could save the sealed ones as they come; that was not tried. |
| A first send's receipt that was revoked on its way | The history does not show when the gateway wrote it. |
| Roots above 100 million cold keys | Memory. `--max-cold-keys` raises it. |
| Rates during an outage, and the slowest quarter of refusals | Nothing is promised of them, but for each send's own limit, which is judged. |
| Time within the generator's lag or the clocks' error | The history's times are no better than that. |

**Tests.** `crates/check/tests/judge/probes.rs`; two with "resend" in their names in `signers.rs`; `a_resend_that_joins_a_pending_send_does_not_share_its_refusal_for_load`. `known_k62_…` shows the first row.

**Cost.** Histories have ten more statuses a second for each gateway.
