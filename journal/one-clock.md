# One clock for a send

This follows [a surge that swamps the builder](swamped-builder.md).

## The problem

Promise 8 is end to end, but the deadline belonged to the pool. A review found eleven waits outside it. We guessed that the late outcomes at 150,000 tx/s came from new clocks, and from a loaded log that passed for a stalled one. **That guess was wrong.**

## Changes

| Change | Option that was not built |
|---|---|
| Reports carry the builder's clock, and a gateway dates each batch by it. So transit and retries count | Taking the quickest batch as the baseline. A gateway whose clock stood still would be refused for minutes |
| Only a takeover, reorg or stall gives a new clock, or a gateway that itself held the send for 1.7 s | No new clocks. A refusal after a fault would miss its 2.1 s, where a receipt has 10 |
| A silent log has stalled only if it lost its leader, or has under 2,048 transactions to commit. Otherwise its delay shortens the deadline | The leader alone. A slow disk would refuse a light load |
| Until the pool takes a send, the intake can refuse it. One atomic claim decides | Claims inside the pool too. Copies, early nonces and redos would each need to give them up |
| Reports go on while the execution thread is held up, so gateways refuse what they cannot forward at 600 ms | |

## Results

The changes were not measured apart. In `flotilla-sim 0..4 --provoke K44`, late outcomes fell from 87, 143, 130 and 112 to 25, 0, 21 and 52. A quarter of the first second's refusals took over 0.9 to 1.9 s, and now over 0.6 to 0.9.

Release builds took turns on a quiet 32-core machine, with fresh seeds. The newer also has that day's other fixes. Every run is here.

| `tidewater.toml --rate 150000 --seconds 25` | Final tx/s | `slow-outcome` | `slow-refusal` |
|---|---|---|---|
| 07acdbbf, on an earlier and busier host | 65,200 | 16 | 0 |
| 07acdbbf | 78,800; 96,100; 92,500 | 0; 63,406; 576 | 0; 7; 4 |
| After | 91,100; 98,500; 98,900 | 75,899; 6; 74,821 | 9; 3; 11 |

| `real/payday.toml` | Final tx/s | `starved` | `delayed`: a tenth waited over | `slow-refusal` |
|---|---|---|---|---|
| 07acdbbf, on that busier host | 62,800 | 81% served | 302 ms | 2 |
| After | 75,000; 75,100; 68,900 | No; no; 87% | 114; 212; 122 ms | 1; 0; 1 |

So flat out there is no gain, and three runs cannot rule out a loss. `contended-reorg.toml` ran only on five busy cores, at 4,000 and 12,000 tx/s, with no violation. `pile-up.toml` was not run.

## What is left

The late outcomes seem to arise **in the gateways.** In the three bad runs the builder never took the longer deadline. After the first 2 s its reports showed waits of at most 330 ms, and at most 70 ms for intake and commit. Yet outcomes took up to 3.9 s. Sends waited 52 to 93 ms on average before they were forwarded, and many were refused as `gateway_behind`. We did not time unread requests or unwritten replies. Do that next, and let windows follow them.

The review's single expiry, enforced by the log, was not built. It bounds a slow builder or commit. It would not help a gateway that is itself behind, which could only answer code 4.

A refusal at the deadline takes 600 ms, so `slow-refusal` remains whenever those are a quarter of a second's refusals.
