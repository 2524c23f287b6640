# Seventy thousand on two sets

We measured `c56859b` on rented machines, for the rate that holds ten minutes twice. `docs/performance.md` at `02d2c3d` has the results, and `reports/` in commit 64b392d the seeds.

**Choosing machines.** Sending 200 KB between every pair split them into two groups, with 2 to 3 ms inside a group and about 5 between. Each became a set. After each round we moved
the roles that a receipt waits for off machines whose hosts had withheld CPU. So A and B differ a little between rows, and got better with each round. The generators' clocks
were steered to one machine, and stayed within 1.3 ms of it, or 3.9 with half of the round trip added. We declared 5.

**Steps of 20 s overstate a set.** Both had a p99 of 80 to 86 ms at 130,000, so we chose 110,000 for ten minutes, and both missed. Each machine logged its withheld CPU every second:

| Set | Seconds | Worst p99 | What went with it |
|---|---|---|---|
| A | 40 to 70 | 113 to 124 ms | Two log nodes each lost up to 38% of their CPU |
| A | 400 to 600 | Up to 163 ms | Encoding a frame took 3 ms where it had taken 1.2, and the builder used 4.6 cores where it had used 3. No CPU was withheld from it |
| B | 120 to 260 | Up to 236 ms | The log's first leader and another voter lost up to 38%. Ordering took 10 to 21 ms, not 6 |
| B | 270 to 330 | Refusals | The builder lost 9 to 16%, and encoding took 6 ms, not 2 |

We take A's second spell for a neighbour on the host, since the builder's memory had been level for three minutes and the same machine stayed fast for ten at 70,000.
We have not ruled out a cause that needs 43 million transactions, which is just more than a run at 70,000 sends.

The next try was 70,000, with 8-core machines in place of three log nodes. We had no time for a rate between the two.

**A cold start decides the check.** A's run at 70,000 met every wait, but a quarter of its first second's refusals took over 650 ms, which breaks promise 8. B's passed, though its slowest
refusals were as slow. The one-gateway run and C failed in that second too. We meant to run A's machines again after 20 s of lighter load. That run never started: on a used cluster
`load` took about 30 s to get ready, and we had allowed 7. The fault stays: a new builder accepts more in its first second than it can serve, and refuses it at the deadline.

**32 cores.** Eight 4-core machines served all of 40,000, with about 13 cores of work. The median window's p99 was over 90 ms, and a third of them missed. Four of the five voters shared a machine
with a chain node or a verifier. We tried no other layout. We ran short commands on its generator's machine several times in that run, and did not look for an effect.

**A redo is slower than new work.** It did 104,000 tx/s at 40,000 offered, and only 44,000 at 100,000 offered, while new sends and the clients' refetching went on. The builder serves
over 180,000 new ones. We did not profile it.

**What limits the rate.** With 200,000 offered, the builder used under 5 of its 8 cores and nearly every refusal was for `execution`. Gateways used about 3, and verifiers were at most two slots behind.
