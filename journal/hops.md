# Hops, fitted offers and slow bundles

These follow [flat drafts](flat-drafts.md). The machine had a load of 100 to 250 on 32 cores, so rates meant nothing, and **none of the aims for rates was measured.** The figures are counts and CPU time.

## Hops

Half of all swaps on one V3 pool failed a guard in their slice and ran again in full. The paths fork near their ends, on whether the tick moved and how an amount rounds.

Now the committer finds a path that has the opposite guard, and compiles a **bridge**: that path's operations, less those whose expressions the draft and its slice have established.
A changed key leads back to the same path.

| Choice | Why |
|---|---|
| Expressions are interned, for two programs at a time | The prototype matched them by a 64-bit hash, which a contract's author could make collide. Hashes now only choose the path. |
| A second try starts from the slice's registers again | The prototype chained what each try had learned. This repeats a little, but a bridge is right whatever came before it. |
| All cells are opened afresh | The prototype gave up if the new path read fewer keys. |
| A slice owns its bridges | They go when it does, and take at most about as much as its path. Only programs of up to 8,192 operations have any. |
| A hop to a new key counts as a guess in vain | Otherwise mints lose their forecasts. |

A costly slice is also timed where it is found, so its draft is no longer located twice. That was not measured apart.

| Rerun in full, in a warm engine | Without | With |
|---|---|---|
| One V3 pool | 48% | 1.6% |
| `v3-rush.toml` | 6.4% | 2.5% |
| `v4` | 23% | 3.9% |
| `order-book` | 73% | 18% |
| `four-books` | 72% | 18% |
| `bots.toml` | 49% | 39% |
| `mint`; `launchpad` | 0; 0.35% | The same |

Only the first had been looked at. On it the committer's instructions fell from 35,300 to 26,400 a swap, which is 1.34 times where the prototype had timed 1.55. On the order books
its time hardly moved, since their keys change and so their bridges are long. Arbitrage has no whole programs, and gains nothing.

The other random networks hardly hop, so these have a generator of their own. Its 50 contracts hop about 190 times each, and a bridge that lacks a guard, a read or a hash is noticed.

## Fitted offers

Workers run all that is offered, and under overload the committer reaches a fraction. So the lines other than the common one are offered an eighth more than last had its turn.

- **One limit in gas for the whole offer,** as in the prototype: not built. Anyone can pad a gas limit, and a storm would shrink everybody's offers.
- **A size for the common line too:** built, and failed two tests of fairness. A new storm leaves that line only by being offered, so payments waited 140 ms where 80 are allowed.
- **One size for each leading line** is what stayed. With one for all, storms would share by count and not by time. Storms of 15, 30 and 60 µs get 36%, 34% and 31% of the time that is left.

In the `pipeline` example on `bots.toml`, with hops off, each transaction was offered 1.9 times instead of 20, and helpers took 65 µs instead of 206. Starved threads made both figures worse
than they would be: a quiet builder had offered each twice.

## Why bundles were slow

The engine's 30,000 a second has every key in memory and no time limit. A bundle then takes 220 to 330 µs of CPU, most of it to recover 2.5 signers. A builder spent 1,380.

1. **Every operation has a new nonce slot, and no whole program predicts it.** Wallets that are not in memory are found one after another. A cold bundle missed twice, and so ran three times.
2. **Those runs recovered the signers again.** A missing wallet leads to a revert that has no program, so the run goes on in the plain machine, as the sequencer's chase does. Only programs
   remembered precompiles' results, and recovery was half of all CPU.
3. **A chunk of 16 takes 4 ms, and a worker hurries after 2.** It left the rest to the committer, which throttled them.
4. **Each was offered 7 to 15 times.**

The engine's machines now share the programs' recovered signers, which took 1,380 µs to 840. With 2,000 users, chunks of four took the offers from 7.4 to 5.6 a bundle, and fitted offers to 3.6.
Each figure is one run. **The first cause remains,** and so does the chase on the sequencer, at 140 µs a bundle from cold. Scouts could name the addresses in a call's data, at the price of useless reads.

## The schedule

[It was removed](turns.md). These are the engine's two warm passes, on eight threads.

| µs of CPU a transaction | Always scheduled | Never |
|---|---|---|
| `bots.toml`: in all; the committer's thread | 96, 95; 24, 23 | 87, 78; 29, 27 |
| `four-books` | 29, 28; 6.5, 5.4 | 30, 26; 14, 14 |

So it did spare the committer where several contracts are contended apart, though a builder's rate had never shown that.
