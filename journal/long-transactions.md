# Long transactions

## Problem

The engine sent a transaction aside if it had no program and its *gas limit* was over 1,000,000. That was wrong both ways.

- A unit of gas takes from 2 to 64 ns. Sixteen transactions of 1,000,000 gas of P-256 checks stayed inline, and a bystander waited 400 to 700 ms.
- A short call with a padded limit took the side path, which needs two frames and has room for 64. Arbitrage fell to 380 a second.
- A side run worked on copies of its keys, and found the rest by running with placeholders. For a chain of dependent keys, each round
  copied 1,024 more useless guesses on the committer. A warm list of 1,000 entries took 1.6 s.

## What decides now

Every run in the machine has a budget of time, which it consults at each frame and every 16,000 gas. One that overruns is stopped and goes aside.

| Choice | Alternative, and why not |
|---|---|
| Thread CPU time | Wall time was built first. On a crowded machine it sent a plain counter aside, because its thread had lost its core. |
| A precompile is offered only as much gas as fits the budget. If that is too little, the run stops | A table of each precompile's speed would differ between machines, and between libraries. |
| A side run *asks* for keys, and each call answers | Sharing the view needs a lock that the execution thread would pay for. Rounds of copies cost one whole run for each dependent key. |
| A long run that keeps going stale reserves its keys | Before, it took the committer after three tries, and so held up every chain. Refusing it would bar long calls from every busy contract. |
| Guessed keys are limited to 32, plus those really read | A fixed small limit makes 8,000 independent cold keys take hundreds of rounds. This takes under 16. |

**Wrong guess:** that a run which fitted a frame when aside would fit on the committer. One large precompile call does not, whatever its real time,
so it went back and forth until it was refused. A transaction that the committer has tried in vain now reserves its keys.

## Results

`flotilla up` on one shared 32-core VM (load average 20), one run each. The bystander's p99 was 8 to 21 ms before each load began.

| Load | Before | After |
|---|---|---|
| 64 chains of dependent cold keys, at the gas cap | Bystander 1.4 to 2 s, for 40 s | All refused in 1.4 s; bystander p99 26 ms |
| 16 senders of P-256 checks, 1,000,000 gas | Bystander 400 to 700 ms | 135 a second; bystander p99 18 ms |
| The same, all writing one slot | | 19 a second; bystander p99 19 ms |
| A warm list of 1,000; of 3,000 | 1.6 s | 10 ms; 17 ms |

Not built: noting whether a run looked at its slot's number or time. A result is dropped at every seal, so a transaction that takes longer than a slot is
refused. At the default slot length that needs a machine twice as slow as this one.
