# N429 and N430: a third round of `restore`, and code 4 for a resend in calm time

**N429 is closed** by [named histories](../histories.md). **N430 is fixed** in the one case that was traced: a resend of an executed transaction met a refusal for load, after which the history was never searched. The gateway remembered the hash, so it gave code 4.

It now searches for remembered bytes, in the same turns as for other refusals, and gives their receipt. If it finds nothing the answer stays code 4, since a builder may hold the earlier copy. So it does while the gateway is behind, or amid a fault.

**Test.** `an_old_payment_gets_its_receipt_though_its_resend_is_refused_for_load`, which failed without the fix.

**Cost:** a lookup for each such resend. New sends are refused as before.

| Id | Found by | What happened |
|---|---|---|
| N429 | A model tester of `restore`'s fixes | In 6 of 10 mixes of damage to 0.2.0's data, `restore` needed three rounds of the machines, where the manual says two. So it did before those fixes. The cause was not traced. |
| N430 | The check of a client record against every promise | 2 of 16,626 sync sends in calm time got code 4 at once: "it was sent before, and the gateway cannot look it up now". With another seed it was 6 of 20,859, five of them as a wrong record was rejected. |
