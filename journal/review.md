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
- **revm.** See the next section.
- **JSON-RPC 2.0. Mismatch:** a wrong `jsonrpc` version and a boolean id were accepted, and some broken JSON got -32600 and
  not -32700. Fixed. A request with no version is still served, on purpose.
- **EIP-7966. Mismatch:** an invalid timeout must mean the default. A malformed one was an error, and one over the maximum was
  clamped. Fixed. The default is 30 s where the EIP recommends 2 s, and cannot be configured.
- **Copies between chain nodes** were checked only by state root. Each copied block is now checked against its record's header,
  for one header read a slot. The transaction index, and each part's frame number and running totals, are still taken on trust.
  A shard's index comes from blocks that other shards hold, so checking it would mean fetching them all.

## What the machine and the tracer assume of revm

Read beside the source of revm-handler and revm-context 43.0.3, revm-interpreter 43.0.2 and revm-bytecode 43.0.0. No mismatch
was found that a transaction can reach.

| Subject | In revm | What we rely on |
|---|---|---|
| Admission | `validation.rs`, `pre_execution.rs` | The same checks, in another order, so a transaction with two faults may be refused for the other one. A creation's nonce is raised by its frame. |
| Fees and refunds | `post_execution.rs` | The EIP-7702 refund is added even after a revert, then the total is capped at a fifth, then the floor applies. A failed frame passes up no refund. |
| EIP-7702 | `apply_auth_list`, `create_init_frame`, `load_account_delegated` | An authority is warmed before its code and nonce are checked. The first frame warms a delegate for free. A precompile is chosen by the called address, so a delegation to one runs nothing. revm tells an empty account from an absent one; our state has no empty accounts. |
| Calls | `frame.rs`, `contract.rs` | Too deep and out of funds return the gas; an overflowing payment burns it. Return data is copied after success and revert only, and a halt has none. An empty range starts at `usize::MAX`, which `with_input` and `SharedMemory::set` both accept. |
| Creation | `make_create_frame`, `return_create`, `create_account_checkpoint` | Depth, funds, nonce, warming, collision, in that order. The nonce and the warmth outlive a failure. At the largest nonce revm reports success with no address and we report a halt that keeps its gas; the caller sees the same. |
| SELFDESTRUCT | `JournalInner::selfdestruct` | Only an account created in the transaction goes. One that names itself keeps its balance unless it goes. The heir's balance wraps. |
| Precompiles | `precompile_provider.rs` | We call the same conversion. A fatal error aborts revm's transaction and is a halt here. |
| Warm sets | `load_accounts`, `host.rs` | Precompiles, the coinbase and the access list stay warm through a revert. A frame that cannot pay for a cold key does not read it. |
| Memory | `shared_memory.rs` | A child's memory starts at the end of the shared buffer, is zeroed as it grows, and has no limit but gas. |
| The tracer's gas | `host.rs`, `call_helpers.rs`, `gas_params.rs` | SSTORE needs more than the stipend before its own cost, and adds the whole cold cost where SLOAD adds the difference. The 63/64 rule applies after the transfer, cold and new-account costs, and the stipend after that. |
| Code | `analysis.rs` | Code is padded so that it ends in STOP. The tracer gives up on a PUSH that runs past the end. |

The machine now counts calldata tokens and runs KECCAK256 itself. Both are compared with stock revm on random transactions.

Two differences need more than 2^128 wei: revm multiplies a fee in 128 bits where we use 256, and a coinbase whose balance
would overflow saturates here.

## Structure

No file reaches 400 lines, and every crate depends only on lower ones. Of 35 repeated runs of lines, none is shared logic worth
merging. Two unused dependencies and one dead method are gone. The one unbounded channel is the builder's queue of frames to
publish, which the term limits by how far it runs ahead of the log.
