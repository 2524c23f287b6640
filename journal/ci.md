# CI in under 20 minutes

**The problem.** CI took 46 minutes (2,767 s) on 32 cores, with every stage in series. Cluster tests ran six at a time, since they had six ranges of ports.
Client files ran one at a time on a shared cluster. The fault workloads shared all cores, and a slow machine ran fewer simulated seeds.

**The choice is one scheduler.** `crates/cli/tests/scripts.rs` makes a test of each client file and workload, so nextest runs them with the rest.
A queue in the shell for each kind was the alternative. It would have needed its own ports, lanes, filters and report, three times over.

| Stage, from a fresh clone on 32 cores | Seconds | Beside it |
|---|---|---|
| Build | 167 | Installs 112, lints 131 |
| Tests with no cluster of processes | 82 | All 128 simulated seeds, 92 |
| Clusters and clients, up to 16 at a time | 249 | |
| Timed tests, four at a time on eight cores each | 558 | Of which `gateway-bound`, alone, 78 |
| All | 1,067 | |

The stages were not timed before the change, and the restore tests were rewritten at the same time, so no gain is known alone. With the old restore tests, the cluster
stage took 305 s on a busy machine.

The timed stage is mostly the fixed lengths of its workloads. Five lanes of six cores should save about 90 s, but would change what those tests run on, so that was not tried.

**Not done.** The 600 ms deadline did not become a setting for tests. No test met it on a quiet machine, and a setting would have had most tests run a product that users do not.
Nothing is retried, and stolen time is only printed.

**Wrong guesses.**

- A profile inherits the default profile's overrides. A priority that was meant for the log's `cluster` binary also matched the command's, so the longest client files ran last.
- Tests of a gateway's fairness looked untimed, but failed at a load average of 170. Those that flood a gateway, and all that run `check` on a history, now count as timed.

**What the new mix of tests found** in its first run:

| Failure | Cause |
|---|---|
| A forked log added a record to the archive before it noticed the fork | The product's: a race between slots that are archived side by side |
| A seed of the builder's simulation did not repeat | The product's: a new engine read the wall clock |
| A file vanished from a stopped log node | The test's: a disk operation outlived the node's task. `stop_node` now waits for the disk's lock. |
| Ponder reset a connection | Probably its closing of an idle one, which was not reproduced. No connection is now reused, and each Ponder has its own port. |

## A range of ports that was not yet empty

On a crowded machine `up` several times found a port taken. A test's claim on a range can end before its nodes do, so a range now counts as free only if nothing listens in it. That cause is inferred: the holder was never caught.

## Two tests that depended on the machine

The test of a redo's CPU budget sent 110 calls, and a faster processor spent the budget only at the 114th. It now sends 200, under the same limit of time.

The unit tests ran beside the simulation, at a load of over 200. Some run nodes on the real clock, so they now wait for it.
