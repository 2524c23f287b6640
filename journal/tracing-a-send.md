# Tracing a send

## The question

Where do the 17 ms go that [no timer covers](where-the-time-goes.md), and which of them can be removed? One machine cannot say: on loopback a hop is free. The smallest cluster with a builder of 8 cores, five voters, sending gateways and relayed cold reads has 20 machines and 96 cores.

## Method

Commit c51076f1 notes the time at each step, for one send in 256 and for every frame. The load was 40,000 tx/s, on small state and the dev profile. Two clusters cost 60 core-hours in all. Clocks agreed only within about 1 ms, and once 2, so a single hop can be wrong by that much. The hops' sum cannot.

**Runs of 20 s could not compare anything.** One build's median was 23 to 49 ms, as the hosts withheld 0 to 50% of one machine or another. So all machines then changed a setting together, every 300 ms and in a scrambled order. Each setting meets the same noise that way, and 100 s show a difference of about 0.5 ms.

## The answer: no wait is hidden

These are the quietest run's means, where the least round trip was 1.5 to 2 ms.

| Step | ms | Had a timer |
|---|---|---|
| The generator's clock tick | 0.6 | |
| To the gateway | 1.3 | |
| Its checks | 0.4 | Yes |
| To the builder | 1.1 | |
| Notices, decoding and predicting keys | 0.4 | Yes |
| Cold keys, which four in five lacked, and the wait for the next frame | 6.3 | Yes |
| Executing a frame of 210 | 3.3 | Yes |
| Encoding it | 1.9 | Yes |
| Coding its shares | 0.3 | |
| To the third voter | 1.4 | In part |
| The voters pass their shares on | 1.6 | |
| They rebuild and accept the frame | 0.5 | |
| The third one's sync | 1.7 | Yes |
| To the gateway, and its wait for the extract | 2.2 | |
| Its socket's task wakes | 0.5 | |
| To the client | 1.0 | |
| **In all** | **24.6** | |

The untimed part is six hops and a dozen wake-ups, of which none has over 1.6 ms. **The old limit of 9 ms was too low.** It left out the voters' hop, and the cold read that most sends need or wait beside. Eight hops and one sync make 10.5 ms before any computing.

## What was tried

| Change | Gain | Cost | Verdict |
|---|---|---|---|
| [Helpers encode a frame](builder-costs.md) | 0.8 ms in that step, and 1.3 at the median | None seen | Kept |
| Under load a frame starts 2 ms after the last, not 4 (d0b02157) | 0 to 0.5 ms at the median in one run, and 0.6 in another | Voters' CPU, 6% | Removed |
| The same at any load; 1 ms | 1.1 ms more than 3 ms gave; no more | Voters' CPU, 22% and 35% | Not kept |
| Helpers execute frames from 32 transactions, not 96 | None | | Not kept |
| No helpers | 1.4 ms worse | | Not kept |
| Three voters cut extracts, not two | 0.1 to 0.2 ms in that step, and none at the median | Voters' CPU, 3 to 12% | Not kept |
| [Gateways gather their sends](builder-costs.md#packets-a-wrong-guess) (d6b948a0) | The builder's machine was 46% busy, not 50% | 0.8 ms at the median | Stays removed |
| Whole bodies in place of shares | One noisy run. The upload took 2.5 ms more, and the voters' echoes still need their hop | | Not kept |
| CUBIC; twice the runtime's threads | One noisy run each, which showed nothing | | Not kept |
| A process of idle priority keeps every core from halting | **The median went from 25 to 38 ms** | | |

The last was a guess that the hosts are slow to wake a halted core. Withheld time did fall, but each computing step took about half as long again. So those cores share their hardware, and polling would not help.

## What would move it

| Step | Would save | Why not now |
|---|---|---|
| The voters' hop | 2 ms | Their echoes are what makes [a stream](stream.md) safe with a faulty builder. |
| Executing sends as they come, and publishing several such batches as one frame | About 2 ms, on paper | It changes the engine's turns and the frame's books. |
| Relays | 2.5 ms of a cold read | [The builder's packets](wide-groups.md#the-limit). |

## Mistakes

- The first order of settings was fixed, so one always inherited another's backlog. That made 2 ms look 3.5 ms better than 4.
- Four runs restarted no node, since the script did not recognise its own processes. Six that were to compare the old build with the new sent no load, since the network never became ready. Both showed only afterwards.
