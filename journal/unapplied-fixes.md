# Fixes that are in the history, but not applied

Cherry-pick them, since a merge would change nothing.

| Commits | Bugs |
|---|---|
| c3c4d4af, a47ce9f5, dac3fa73, 4761f93c | N570, N501, N574, N505, N506, and the start of the roster |
| 221dbdfe, c15e4b12 | N502 to N504, N593, and restored checks of the redo |
| 5a2bbd37, with any ancestors of its own | N542, N543, N572, N573 |

With all of them, the unit and timed tests passed. One simulated seed had outcomes of 11.5 s, and three cluster tests failed: `clients::bridge`, `clients::sends` and `a_gateway_that_takes_nothing_does_not_refuse_what_it_gave_a_receipt_long_ago`. No failure was traced.
