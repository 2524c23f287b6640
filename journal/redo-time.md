# Bounding a redo's time

It changes the budget of [ordered-redo.md](ordered-redo.md).

## The problem

Allowances counted gas. A hundred calls that burned 2.2 million gas each in no time, and then spent twice that on a precompile, held a redo for 18.6 s.
The aim is 2 s, plus 10 ns for each unit of old gas: 4.2 s here. But P-256 then took 30 ns, and a call that was always that slow must not fail.
Gas alone cannot tell the two apart.

| How to know the old cost | Verdict |
|---|---|
| The builder remembers it | A standby does not. Not built. |
| Run the call again on the old branch's state | That replays each suspect's frame, and a second reorg loses the state. Not built. |
| Count precompiles' gas apart | It needs no clock. But a pairing of points at infinity, or a call that fails, earns that gas at no cost. Not built. |
| **The frame gives each long run's CPU time** | Built. Nobody earns time without having spent it. It takes a byte or two, only for runs of over 4 ms. |

A transaction may take 10 ns for each unit of old gas, four times its old time, or 20 ms. Only a dry run, timed by its thread's CPU clock, can find that it took longer.

The budget used to run by the wall clock, so a busy machine spent it sooner. It now pays for CPU time, and fixed prices for gas and rounds of reads.
Those prices alone spent it in 0.5 s where rounds are quick, so it also lasts at least 2 s from the start of the redo.

| Those hundred calls, on P-256, at a load average of 460 | Redo |
|---|---|
| Before, optimized | 14.4 s |
| After, a development build | 4.9 s |

A wrong guess: `ecrecover` and `ecMul` take only 10 ns a unit here. On those the redo took 5.5 s before, and 4.6 to 5.5 s after.

## What it leaves

- One call to a precompile cannot be cut short. It may cost what the whole transaction did before.
- The engine times only runs of over 6 ms. Shorter ones are bounded by gas.
- Rounds of reads within allowances cost the budget nothing, so calls that steer each other's cold keys still take a round each (K17).
- Frames from before rules 4 have no times, so their redo has no limit in time.
