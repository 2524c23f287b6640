# Cold starts, general surges and redos

[The new send path](new-path-on-one-machine.md) made three things worse. These runs had the whole cluster on 32 EPYC cores, in the `quick` profile, with Uniswap's bytecode and fresh seeds. Each was checked, and none had a wrong or lost result. **The builds did not take turns,** and 0.5.0 was not run again.

## A standing start (N930)

Metrics taken every 100 ms showed it. For 300 ms a new builder misses keys in up to three quarters of its offers, has no programs, and serves 8,000 to 20,000 a second. Then it serves 70,000, and no send takes over 480 ms. But its forecast had passed 300 ms, and the windows refused for another 300.

| Change | Why |
|---|---|
| The builder says that it is warming, while one offered transaction in eight misses keys and for at most 3 s. Its forecast may then reach 1 s | Its rate is about to rise fourfold |
| A line of its own is not judged while the common one is draining, and forgets its service once that has drained | It gets one turn in three until then, so its forecast was far too long. The model refused 822 without this |
| A window's rate counts only the time in which it was served | It began at zero, so a path of over 200 ms looked like overload |

| At 40,000 | Runs that refused | Sends |
|---|---|---|
| Before | 3 of 5 | 706 to 1,050 |
| The first change, and the second while warming | 1 of 5 | 427 |
| All three | 0 of 3 | |

**The cost** is at a storm's start on a new contract, whose refusals now begin after 143 ms instead of 43. A cold storm and a cold pool that will keep up look alike, so the limit cannot go much higher.

**Not tried:** cold reads of 100 ms. A contract's first call takes a round for each dependent key, so one that needs six would be refused at its deadline.

## Cross-chain sends in a general surge (N932)

All cross-chain payments call one address, which became a family. It shared a sixth of the turns with the hot pool's two lanes: 5,800 a second each, which matches the classes' counts. While a family is behind, the other lines now get a third. The common line keeps promise 12's two thirds.

| At 200,000 for 12 s | Cross-chain served | Single-chain | `cross-chain-shed` | Late outcomes; seconds of slow refusals |
|---|---|---|---|---|
| Before | 29% | 62% | 2 | None |
| After | 34% | 53% | None | None |
| With the builder at the gateways' priority | 41, 34, 42% | 55, 55, 69% | None | **1,613, 42, 1; 11, 8, 11** |

## The redo (N931)

**The turn is the limit.** It takes 5.8 µs a transaction in a redo, against 3.4 in calm traffic, and was busy for three quarters of the time. The other quarter went to frames of new sends, each of which emptied the workers for 50 ms to let 1,000 pass. The cluster used 24 cores for 130,000 a second, so 380,000 cannot take under 2.2 s on this machine.

While four frames' worth wait and all will be served in time, a redo's turn is now 1 s. A successor keeps short turns for 3 s, and no longer for the whole redo.

| Redone, thousands a second | |
|---|---|
| Before | 111, 119, 115, 119 |
| Long turns | 116. It ran at 155 until verifiers and chain nodes began on its first slot, and at 100 after |
| And the builder at the gateways' priority | 111 on a noisy host, and 130 |
| Long turns, and the builder at niceness −10 | 163 |

So long turns alone **showed no gain** in the one run. On a shared machine the builder loses its cores to the work that follows each seal, which 0.5.0 always ran at idle priority. That is the likely cause of the loss, and it would not arise on separate machines.

**The builder's priority was removed again.** It starved the gateways in a surge, as the last row of the second table shows. The commit before this entry's has it. Giving verifiers and chain nodes idle priority only during a redo has not been tried.

That build also ran `pile-up.toml` at full size, with 3,190 late outcomes, 10 seconds of slow refusals, `collapsed` and `no-recovery`. Its surge during a redo is far over one machine's capacity.

## The queues' reports stay

A window alone keeps a storm's queue at 200 to 360 ms, and starts too late for prompt refusals. Nothing here changes [those reasons](one-window.md).
