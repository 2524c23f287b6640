# N234: an estimate ran on after its request had ended

**Found by** a model fixer of the gateway, from a lead.

**How it showed.** A client asked for a costly estimate and left. The gateway used as much time as for a whole one.

**Cause.** The search is one job of up to dozens of runs, and only a job that had not begun was skipped.

**Fix.** Once a request has ended or timed out, every read of its state misses. So the job ends at its next read, at the latest when its next run begins.
That covers access lists, simulations and traces too.

**Test.** `memory.test.mjs`: "an estimate stops when its client leaves" failed before the fix.

**Cost.** One load for each key that a call reads.

**A lead that was ruled out, by reading.** A relayed read has no timer of its own, but it ends: the full gateway gives it 20 s, a silent tunnel is given up after 10 s, and retries stop after 5 s.
