# N429 and N430: a third round of `restore`, and code 4 for a resend in calm time

**N429 is closed** by [named histories](../histories.md). **N430 is deliberate** in the one case that was traced: a resend of an executed transaction met a refusal for load. That refusal would be false, so the gateway gives code 4. The manual's list of errors says so.

No fix was tried for either, and neither has an expected failure. Nothing is lost, and both answers are true.

| Id | Found by | What happened |
|---|---|---|
| N429 | A model tester of `restore`'s fixes | In 6 of 10 mixes of damage to 0.2.0's data, `restore` needed three rounds of the machines, where the manual says two. So it did before those fixes. The cause was not traced. |
| N430 | The check of a client record against every promise | 2 of 16,626 sync sends in calm time got code 4 at once: "it was sent before, and the gateway cannot look it up now". With another seed it was 6 of 20,859, five of them as a wrong record was rejected. |
