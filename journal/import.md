# Importing a chain in bounded memory

**Problem.** `--alloc` put state in `genesis.json`, which every chain node parsed at every start. With 1 GB of state, a node that held none of it peaked at 3.2 GB. Sixty-four chains of 50 GB would have made a file of 4.7 TB.

**Design.** `import` sorts a dump into the trie's own leaves, cut into objects of 1 MB that are named by their hashes. A manifest lists them for each of the 256 finest shards, so one import serves any layout. Genesis has the manifest's hash. A chain node merges its objects with the listed accounts as it writes its tables, and sorts nothing imported.

| Choice | What lost, and why |
|---|---|
| Objects of their own | Ordinary snapshots. Those name a record, and the genesis hash that names their folder depends on the import. |
| The manifest's hash in genesis | The trie's root. Listed accounts change that, and a root shows damage only after the whole shard is written, without naming the object. |
| Nodes read the URL | Reading through the log, as for snapshots. All the state would pass through five machines, after a second copy into the archive. |
| `plan` removes overlaps | A rule on the nodes. Storage is kept by hashed path, so a listed account cannot clear an imported one's. `plan` looks each listed address up, and drops a default or refuses. |
| A radix sort in unnamed files | Merging runs. Keys are hashes, so the parts are even and independent, and a crash leaves no files. |
| A crash starts again | Resuming. The input may be a pipe, and nothing is stored before the whole dump has passed. The same dump gives the same objects, so a second run is also the repair. |
| `--without` | Editing a 70 GB dump, which gives up its root. Real chains have dust at published keys. |

**Geth's format,** read in `core/state/dump.go`. No geth was run.

- In the line form, `address` follows `storage`. So a large contract's slots go to a file before anything can be hashed with their address.
- Only the state root shows that a file of lines is whole.
- An account with no preimage is left out, or has only its `key`. A slot with none is left out silently. The account's `root` catches that.
- The whole form's root, and every storage word, have no `0x`.

**Ethereum's roots** need a second sort, by Keccak. If all 256 first bytes occur, the top two levels are full branches and each part is hashed on its own thread. Otherwise one thread does it, which a contract with chosen slots can force.

**Measured** once each, into a directory in memory, by a build at `opt-level` 1 on three cores of a machine whose load was over 150. The dumps had random 32-byte slots and words.

| Dump | State | Wall | CPU | Peak memory |
|---|---|---|---|---|
| One contract, 1.5 million slots | 0.1 GB | 6.4 s | 8.4 s | 100 MiB |
| One contract, 15 million | 1.0 GB | 58 s | 87 s | 148 MiB |
| 75,000 contracts of 20 slots | 0.1 GB | 6.2 s | 8.4 s | 82 MiB |
| 750,000 of those | 1.1 GB | 43 s | 86 s | 145 MiB |
| 100 contracts of 150,000 | 1.0 GB | 40 s | 74 s | 196 MiB |

Memory grows with the threads, of which there are at most eight, and by the manifest's 64 bytes a megabyte. At these rates 50 GB is 72 core-minutes, but one thread parses, and it took over half of the wall time. **So 20 minutes for 50 GB is not shown.** It needs an optimised build to parse 600,000 slots a second. [A later trial](a-real-chain.md) imported 20 GB.

With 1.4 million keys, the chain node that held them peaked at 627 MB from `--alloc` and 106 MB from `--state`. The other took 61 MB either way, since a node now reads only its own chains from `genesis.json`.

**What failed.** `plan --state` hung on its second chain. It waited for Tokio tasks with `block_on` inside the runtime, used up the budget of 128 polls, and never yielded to have it renewed. Those waits are now `unconstrained`.

**Left.**

- The objects are not copied to the archive or scrubbed. A restore needs them until every shard has a snapshot.
- A bridge is refused, since attesters check a genesis account by account.
- `check` compares no state roots on such a network.
