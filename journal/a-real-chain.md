# One imported chain of 20 GB, from its dump to an escape

**Problem.** [Import](import.md), [stateless attesters](stateless-attesters.md), [payments](payments.md) and [pruning](pruning.md) had each been tried alone, on 1 GB at most. A model that wrote none of them used them together, from the manual.

## The trial

`tests/real-chain.py` pipes a made-up geth dump into `import`, towards SeaweedFS. A fifth of the keys are in one token, 30% in tokens of 200,000, 35% in tokens of 20, and 15% are accounts with only coin. The generator works out its roots with none of the importer's sorting.

The network has the chain in one shard, with one copy, and a bridge on anvil. Each transaction pays between two random imported holders, and reverts if either has nothing. The watcher must get no payment twice, and must get as many transactions as succeeded. For 5,000 holders, the dump's balance plus the watcher's payments must equal the gateway's answer. Then every node and attester is killed, the portal freezes, and a user takes out its imported coin and a deposit.

Each size ran once, with the release build of 3f8c2521. All processes shared eight cores of an AMD EPYC VM with other work, at a load of 150 to 780 on 32 cores. **So only CPU time and memory mean much.** The nodes' data and the scratch files were in memory.

| `--gb` | 0.2 | 2 | 20 |
|---|---|---|---|
| Keys; accounts | 3.0 million; 0.47 | 28 million; 4.7 | 283 million; 47 |
| The largest contract's slots | 0.56 million | 5.6 million | 56 million |
| `import`: wall, CPU, memory | 10 s, 10 s, 231 MiB | 71 s, 97 s, 399 MiB | 1,264 s, 1,014 s, 456 MiB |
| `up` until ready | 6 s | 28 s | 403 s |
| Five attesters' first roots, after that | Under 7 s | 30 s | 263 s |
| Sent at 2,000 tx/s; refused | 40,000; none | 120,000; 11,512 | 240,000; none |
| The slowest attester, in slots behind finality: median, most | 1, 2 | 2, 3 | 1, 2 |
| The watcher, likewise | 0, 1 | 1, 2 | 0, 1 |
| An attester's memory | 501 MiB | 569 MiB | 415 MiB after a restart |
| `escape`: wall, CPU, memory | 1 s, 1 s, 532 MiB | 10 s, 6 s, 718 MiB | 77 s, 65 s, 845 MiB |

Every payment and balance was right. Each import was killed first, while it stored or, at 20 GB, while it read. The refusals at 2 GB were nearly all for execution, while the larger import and a build ran.

- **Memory** is within its aim of 1 GiB.
- **An escape** from 50 GB would take under three core-minutes, where the aim is ten minutes. These started from the import, with few records since.
- **Twenty minutes for 50 GB is still not shown.** It would be 42 core-minutes. The one parsing thread took 254 s of CPU for the first 37 GiB of the dump's 45, so about 13 minutes of the 20 are serial. It got a third of a core here.
- **A shard is built by one thread,** so a chain in several shards starts sooner.

**What went wrong.** At 0.2 GB the script froze the portal before the deposit was delivered, so the escape rightly paid only the imported coin. At 20 GB the machine stalled for 24 s, short of memory, and the script gave up after 318,165 transactions. The network and the attesters resumed in 5 s, and the table has the second load. The watcher read both. Two SeaweedFS servers with the same ports share sockets in `/tmp`, even in different network namespaces, so the large import's server was replaced before it stored anything.

## Trying to lose money

These ran on 4 MB of imported state in four shards, with a first block of 20,000,001.

| Attempt | Outcome |
|---|---|
| 109 kills of attesters, the publisher, the relayer, the indexer and the history server, and 28 prunes, most of them killed, during 130,000 sends | The watcher had each of the 129,981 final transactions once, and sampled balances agreed. `check`, of the first half, found only slow outcomes. |
| A file of the index is missing, cut, flipped or another slot's | The page ends before that block. |
| An export is missing, flipped or another slot's | `verify` says `not checked`. |
| Every disk is lost, and `restore` runs beside a paused prune | It needed no flag, and the prune then failed. The attesters and the watcher's cursor went on, and a withdrawal was paid. |
| A third of the snapshots' objects rot | The escape paid the exact balance, once. |
| The operator deletes the imported objects | **Found by reading: [nobody could escape with an attester's copy of the archive](bugs/N1150-a-copy-of-the-archive-lacked-the-imports.md).** Fixed. |

Those prunes deleted runs of the index, but no snapshot was old enough. No prune ran beside an escape, since one needs every chain node and the other runs when there are none.

**Not done.** No real geth wrote a dump, since none could be installed. `bridge check-import` ran only at the tests' size, and `check` not at these sizes. CI has the small version in `tests/clients/bridge-stateless.test.mjs`, which now restores too.
