# Limits near faults

**Problem.** Runs that broke promise 8 badly showed "0 violations". The overload rules were off within 10 s of any fault, and for
ever after one that was not undone. No rule timed an accepted send. The refusal limit grew with the slowest status poll, which a
saturated gateway slows too. And a receipt counted as final if it was final by the time `check` ran, however long after its client had gone.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Near a fault | A fixed wider limit for each rule | Forgiving 2 s of a window for each fault. A rolling restart would then forgive the whole window, which is the old blindness. |
| A slow machine | Add the generator's own lateness, at most 1 s | The status poll, which the product controls. Lateness with no cap, since a saturated generator would then remove the limit. |
| "A builder and a majority are up" | Work it out from the config's nodes and the names in the faults | Counting faults by target. That is wrong for five voters, and for one builder. |
| Earlier nonces | Start the clock when the last missing nonce is sent | Leaving out every send behind a refusal. Under overload that is most of a busy sender's. |
| "Holds or knows" | Ask a gateway for the status, then resend to it | Blind resends. They revive refused transactions, whose nonces the generator has reused. |

These were decided by argument. Only the chosen ones were built.

## What the old release shows now

Both were run with e3bcd87's `up` and `load`, 200,000 users, on a machine with three to four times more runnable threads than cores.
So they show that the rules fire, and say nothing of the release's speed. One run each, judged by both versions.

| Run | Old judge | New judge |
|---|---|---|
| `long-calls.toml --seconds 20`, waits of up to 26 s | 1 `backlog` | The same, and 35,171 `slow-outcome` |
| `pile-up.toml --rate 60000 --seconds 60`, waits of up to 86 s | 51,353 in all. It timed refusals only from 50 s on. | 495,571 `never-final`, 282,330 `slow-outcome`, 75,421 `redo-overtaken`, 6,092 `silently-dropped`, 36 `slow-refusal`, 1 `slow-takeover` |

In the second, the outcome rule judged 66.5% of the sends. Its other sends were behind a refused nonce or held back by the generator.

## Wrong guesses

- I expected every send in a history to have an answer. A reorg's competing transaction goes to the log and has none.
- The poison was sent once, ended as "may yet execute", and so was `silently-dropped`. One resend gets the definite refusal.
- On that crowded machine a new cluster's first sends took up to 1.4 s with no fault. I added no warm-up: `ready` promises service.

## False alarms

- The replay undid a failed crossing at once, but left a home leg that could not pay for its output to the enclosing frame. The
  journal then had one undo tick where the nodes have two. The random programs never returned enough data from a second home leg.
- `delayed` timed the receipt that lasted, so a reorg made the window before it slow. It now times the first receipt.

## An unexplained violation

One `bench tidewater.toml --rate 70000 --seconds 30` at e3bcd87 had reported a violation whose kind was not kept. It did not recur in
three runs of e3bcd87 and three of 91293f7, on 32 idle cores with Uniswap's bytecode. Verifiers were at most 6, 3 and 3 slots behind
in the former, and 2 in each of the latter. `backlog` needs the least lag to grow by 4, so it remains the likely kind, unconfirmed.
The first run of e3bcd87 had a wait of 1.95 s, which the judge would now report.
