# What independent checks left open

Model testers who wrote none of the changes recorded clients under faults, and a model checker read the changed tests. What they found and was fixed is in each design's entry. This is the rest.

## Time limits
- **A redo's budget counts gas, not time.** A hundred calls first burn 2.2 million gas each in a caught `INVALID`, and a competitor then makes them spin on a precompile. Their redo took 18.6 s on busy cores, against 5.3 s for calls that were first cheap.
- **Promise 10 was missed once,** at 2.75 s, with the builder paused 1 s into a redo on a busy machine. The standby built after 0.4 s, but nearly all of that client's sends conflict with the redo. It was not compared with 0.3.0.
- **Promise 8:** with a shard down across a reorg, a resend of a revoked transaction waits out the outage, as in 0.3.0.
- In 4 of 715 slots, `stateRootBlock` was older than the newest verified slot. The two roots that were read were right for the slot named.

## Where the judge and the tests are looser than in 0.3.0
- `check` accepts a failed entry for any transaction that ran code, once its redo has lasted 2 s. It prints "Not checked", and does not judge the gas. A drop used to need 15 s.
- Competitors, and transactions that pass a redo without reading the time, are excused from the 15 s limit on a timestamp's age. With `--share`, so are those in another share's slots, and that has no planted fault.
- The builder's redo under old rules has no test of drops for cost, or of rules 2's authorities.
- A hung mount that is replaced resumes in minutes, not a second. A record counts as archived once two machines have it, if each has its own copy of the directory and its id.

## Not explained
- Twice a process ended at its start with no message, at load averages over 100. Other scripts on the machine signal process ids that may have been reused, which is a guess.
- `known_n81_…` once failed on a call to its chain node, and not in 14 more runs.
