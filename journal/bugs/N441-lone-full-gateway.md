# N441: a reorg overloaded a lone full gateway (not reproduced)

**Found by** a model's [run on separate machines](../ceiling-on-machines.md). The gateway refused over 140,000 reads a second for over a minute.

**Likely cause.** Clients asked again at once, and refusing them left no time to finish any read. A refused read now keeps its socket's turn for 200 ms, and sockets take turns to be read. The load generator again ignores `retryAfterMs` for lookups, as it did in that run.

**Test.** In `lone-gateway.test.mjs`, 40 sockets ask for 40,000 receipts after a reorg, half through a sending gateway, and never wait. A pause of the log fills the gateway. In nine runs, with 27,000 to 87,000 refusals, all had their receipts within 1 s of its end. One of those was of 0.4.0, which has both changes. So the test guards recovery, but has not been seen to fail, and its load is far below that run's.

**No expected failure.** What may remain is a race between rates: refusals at over 140,000 a second against reads, on a gateway that has its cores to itself. No order of events brings that about. On one test machine the clients share those cores, and slow down whenever the gateway does. Only separate machines can show whether it is still there.

**Cost.** None.
