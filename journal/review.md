# Review

A reading of the finished code by someone who wrote none of it. No cluster was run for it. The judge's three new rules and
the check of copied blocks each have a planted fault, and so do the gateway's two changes. The directory syncs have no test,
because only power loss would show them.

## Tests that were changed after they failed

| Change | Was the old test wrong? | Was the new one as strict? |
|---|---|---|
| The log's simulation skips the finality-depth check in replayed history (before its first commit, `f20d9f4`) | Yes. A replay gives each old slot's seal, verdict and finality together. | No: nothing checked a replay at all. Depth is now checked at its end, unless a reorg has followed the final slot. |
| The full-disk test forces its last write with a seal | Yes. Since `d49fe84` a heartbeat just after a proposal writes nothing. | Yes. Both go to Raft's journal, and the assertion is the same. |
| The judge takes an open slot's number for the head (`b441b83`) | Yes. That is the documented behaviour. | No: such a read could show a transaction that was sent after it. It is now bounded like `latest`. |
| The reader drops numbered reads made across a reorg (`3325467`) | The judge had already been corrected. | No: it threw away evidence, torn probes and reads of final slots included, just when it matters. It now keeps them, and records the heads it saw, so that the judge knows which slots were sealed. |
| The judge skips reads beyond the final records | Yes, while an unanswered send may still execute. | No: it skipped them in clean runs too. They are now judged if every earlier send is final or was refused. |
| Takeover is not timed after a builder is told to misbehave | Yes. Nobody notes when it is fenced. | For those, yes. But `427bb32` also exempted poison, whose stop is noted, minutes after a 2.2 s gap on a loaded machine. It is timed again, from the stop. |
| The judge's first test called it from rayon's pool | Yes, a deadlock of its own making. | Yes. |

No other change since `baseline` loosens a test, limit or workload. One golden hash changed, with the order of a part's
fields, and `FORMAT_VERSION` did not. Data from before `b284ea8` is therefore not refused by its version. None was released.

## What the code assumes of others

- **openraft 0.10.2.** Votes are synced before returning, writes keep their order, entries are readable at once, and a
  snapshot is durable before its entries are purged. The commit index is not saved, which is safe here: a voter answers only
  once it has applied an entry of its own term, and `committed` uses ReadIndex. Two departures are deliberate. Appends and
  votes use a fixed 1 s timeout and not the library's. `allow_log_reversion`, which its docs warn against, is safe only because
  of `rejoin.rs`.
- **fjall 3.1.** A batch is one journal record, synced before it is visible, and a failed sync poisons the database. Ingestion
  is not used. **Mismatch:** it does not sync the directory of keyspaces when it adds one. A new store now syncs all its
  directories before it is adopted.
- **Directories.** The log and the chain nodes sync them. **Mismatch:** the config, genesis and key files were synced, and
  their directories were not. Fixed.
- **revm.** I read the machine's `Host`, admission and fees, and found nothing. The evidence is the state tests and the judge's
  stock revm, not this reading.
- **JSON-RPC 2.0. Mismatch:** a wrong `jsonrpc` version and a boolean id were accepted, and some broken JSON got -32600 and
  not -32700. Fixed. A request with no version is still served, on purpose.
- **EIP-7966. Mismatch:** an invalid timeout must mean the default. A malformed one was an error, and one over the maximum was
  clamped. Fixed. The default is 30 s where the EIP recommends 2 s, and cannot be configured.
- **Copies between chain nodes** were checked only by state root. Each copied block is now checked against its record's header,
  for one header read a slot. The transaction index, and each part's frame number and running totals, are still taken on trust.
  A shard's index comes from blocks that other shards hold, so checking it would mean fetching them all.

## Structure

No file reaches 400 lines, and every crate depends only on lower ones. Of 35 repeated runs of lines, none is shared logic worth
merging. Two unused dependencies and one dead method are gone. The one unbounded channel is the builder's queue of frames to
publish, which the term limits by how far it runs ahead of the log.
