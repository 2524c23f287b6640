# Auditors and attesters with no state

## The problem

An attester was a follower, which takes 162 bytes a key: 7.2 TB at the customer's size. So no attester could start, the portal would freeze, and an escape needed a follower too. Attesters also refused imported chains ([N740](bugs/N740-to-N742-bridge-review.md)).

Options that lost were rejected on paper unless they have a number.

## Publishing

| Question | Chosen | What lost, and why |
|---|---|---|
| Which slots? | Final ones. | Archived ones would always have an escape. But then an archive's outage of a few minutes outlasts the witnesses, and costs a rebuild. |
| What does a publisher remember? | Nothing. The listing is its state. | A cursor hides gaps, and two publishers would fight over it. |
| Where do the exports begin? | The highest name in `first/`. | "The oldest that is there" takes another publisher's deletions for a gap. One object that is overwritten can go backwards. |
| When does an export expire? | Ten days of slots later, never during a gap, and at twice the slots' pace at most. | By age alone, exports that fill an eleven-day gap would be deleted before anyone read them. |

## A gap, and an escape

Both need a past state, of which only snapshots and records are left. Records hold their writes, so nothing is executed. The writes since the snapshot are dealt into 256 bins on disk by their paths' first byte. Then a few parts of about 64 MB at a time are loaded, hashed, and moved through the wanted slots. A chain's root does not depend on its shards, so a rebuilt export simply has one witness for each part. Genesis is the same with no snapshot, which also gives an auditor its first roots.

| What lost | Why |
|---|---|
| Loading a shard into a chain node's `Ledger` | It writes the whole shard to disk, and starts a store, to read it once. |
| Sizing parts from the snapshot alone (built first) | A shard that falls back to a small genesis had all its later writes in one part. Parts are now cut after the writes are counted. |
| Chain nodes keep witnesses until they are published | A dead publisher would fill the disks that finality needs. |
| Attesters skip a gap | One unverified slot can mint anything. |

## What an attester needs of the state

- **The bridge's storage.** It notes every write, and runs the bridge's own code on that, so one path serves all three versions of the contracts. Each witness that touches a noted key checks the note.
- **An exit's signer.** Anyone can post an exit from a key that no slot touches, so no export shows whether it could pay. The attester watches the account from when the exit is on Ethereum, a quarter of an hour before it can be delivered. Any touch gives its value. Otherwise a gateway's proof does, checked against the attester's own root. Counting an unproved exit as owed would let anyone freeze the portal, and counting it as served would let a gateway censor. Having the bridge read the account needs a transaction parser in Solidity, and does nothing for older bridges.
- **Failed entries.** It notes them all, since one may precede its exit.
- **A late start.** Rotations outlast the exports, so a new attester must start from a checkpoint. The bridge's storage is then proved like a signer's account.

**Finality.** Records are not signed, so whoever can write to the bucket can make a valid fork. A first version compared the gateway's hash in the background, and signed meanwhile. A model reviewer saw that it then signed forged slots ahead of the gateway, and forgot a dispute at a restart. Now a slot is released only once the gateway has it, or has failed to answer. Waiting for a silent gateway would void the last payments of a dead network. Signed exports would close the rest, at the price of one more key to hand out and rotate.

## Imported chains

Summing the imported balances is not enough. An import has only paths, so a forged one can hold a word at a wrapped token's `balanceOf` with no account beside it, and escape with real deposits. No lookup finds that. So each attester runs the importer on the dump, with no store, and compares the manifest's hash.

## Measured

By a build at `opt-level` 1, into a directory in memory, on a machine whose load was over 150. So CPU time and memory mean something, and waits do not. Each `verify` ran three times, and the rest once.

Eight chains took 90,600 transactions of `tidewater.toml`, from 50,000 users.

| State of all chains | 0.16 GB | 1.6 GB |
|---|---|---|
| Exports, a transaction | 1.1 KB | 1.3 KB |
| `publish`, a transaction | 25 µs, 323 MiB | 30 µs, 340 MiB |
| `verify`, a transaction | 101 to 112 µs, 312 MiB | 104 to 112 µs, 359 MiB |
| Its restart | 0.01 s | 0.02 s |
| Its first start, for genesis's roots | 3.7 s, 225 MiB | 34 s, 1,038 MiB |
| Rebuilding every slot from genesis | 7.6 s, 480 MiB | 33 s, 1,272 MiB |
| A follower, from genesis | 50 s, 1,712 MiB | 330 s, 7,785 MiB |

60,000 tx/s on 8 cores allows 133 µs, so there is room only if the cores stay over 80% busy, which is not shown. On 8 cores, slots of up to 60,000 transactions peaked at 387 MiB. That rate makes slots of 150,000, which were not run. The memory of a first start is that of 32 threads, each dealing a chunk of generated state.

| An escape from one imported shard | 0.1 GB | 1 GB |
|---|---|---|
| CPU, and peak memory | 0.7 s, 232 MiB | 6.4 s, 620 MiB |

At that rate a chain of 50 GB in one shard is 5.3 core-minutes, on four threads, and must be read at 83 MB/s to take ten minutes. In eight shards it is an eighth of both. The records since the snapshot come on top, and were not timed. Nothing larger was run.
