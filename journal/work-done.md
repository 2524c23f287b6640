# Judging a node by its work and its cores

## The problem

[Health](health.md) had a probe for each cause that we had thought of. Model testers found three that we had not, and each left a node in its job for ever: a leader that small packets reached ([N1405](bugs/N1405-leader-that-cannot-fetch.md)), one that could not store a tail ([N1403](bugs/N1403-full-leader.md)), and a builder with a third of its cores ([N1240](bugs/N1240-starved-builder.md)). [The manual](../docs/design/health.md) has the new rules.

## The leader

Each voter says how far it holds the builder's items. That is an order, so the lead moves only upwards and cannot go round. A stuck commit has no such witness, so it gets one try, and the existing record of a leader that gave way stops the next.

| Option | Why not |
|---|---|
| Hand over when a close fails | A fetch that hangs takes 5 s to fail, and with no stream open nothing is closed. |
| Hand over when the ledger stands still | It rightly does so with a full window, full disks, slow disks or no builder. Those leave no entry uncommitted for longer than their syncs explain, and no voter ahead. |
| A large probe of the leader | It is one more cause. |

These lost on paper.

- A leader whose entries did not pass was elected again in 2 of 8 seeds, because its heir lacked those entries and its own log was the longest. It now stands 0.6 s after the others.
- With no allowance but the syncs, a leader gave way 1.5 s into any stuck commit. Such a handover costs an election, so it now allows 1 s more.

## The builder

A builder compares what it could get, which is what it uses plus what idles beside it. That does not depend on who has the job, so an overload moves nothing, and builders on one machine always tie.

| Option | Why not |
|---|---|
| Compare the time spent in run queues | An overloaded builder waits for its own threads, and an idle standby never waits. The job would move once every 30 s. |
| Compare stolen time | An idle machine has none. So a builder remembers what its host left it at work. |
| Take over when sends are refused | Overload looks the same. |

Idle cores alone were a wrong guess. The tester's case still failed on a machine that compilers of idle priority kept full, since Linux counts their time as any other. So a standby that is allowed far more cores gets one try, and remembers what it got.

The leader makes the comparison, because 0.6.0 can skip a new field in a builder's request, but could read no new kind of delay in the answer.

Stolen time and quotas are tested only on made-up readings.
