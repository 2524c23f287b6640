# Review

There were two readings. [The second](#after-the-speed-work) came after the speed work.

The first was a reading of the finished code by someone who wrote none of it. No cluster was run for it. The judge's three new rules and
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

## After the speed work

A second reading, of `ab87da3..1830cc6`, again by someone who wrote none of it, beside a run of every test.

### What was wrong

| Fault | How it showed | Now |
|---|---|---|
| New work could pass a reorg's `--first` transactions, if the redo began more than half a second late. | The builder's simulation had stopped checking what leads a branch. With that check back, 57 seeds failed. | Nothing passes them. |
| A call that nobody was polling could hold a connection's lock. A wiped node reads blocks through a buffered stream and awaits witnesses from the same peer meanwhile, so it waited for itself. | On the test hosts, 45 small shards all finished copying together after 20.7 s, just past a 20 s timeout. The run passed. A test that parks one call reproduces the wait. | Connecting is a task of its own. In one more run the node was ready 5.3 s after the fault began, against 24.8 s. The log client's search for a leader has the same shape, but I found no reader that awaits the log while such a call is parked. |
| Key paths and value hashes changed every state root, but logs and exports kept their versions. And a log segment of any other version would have been taken for a torn write and truncated. | Reading why a golden hash had changed under the name `version_1_is_unchanged`. | Both are version 2, and a segment of another version is refused and left whole. Tried on a directory and an export from the older binary. |
| `bench` exited 0 on a full disk. | Known. | It exits 1 and says why, and `status` names full log nodes. My first fix had `check` fail a run that executes nothing. That stays, but on a real 600 MiB disk 71 of 1,200 transactions got through and the run still passed. |
| Printing to a closed pipe panicked. | Known. | The output is dropped and the command finishes. Dying of SIGPIPE would have lost `--report` and the exit status. |
| The docs said that nobody can take a revoked transaction's nonce. | Reading. | Its sender can, with an EIP-7702 authorization in a transaction that passes the redo. The docs say so. |

### A fault test that was itself wrong

`faults/wrong-builder.toml` failed with one `torn-snapshot`. A `latest` read, 37 ms after the `half_call` fault, saw a sum that was
short by exactly the amount of probe 360, which was due at the instant of the fault. So the builder had dropped half of that probe,
as it was told to, and the trust model allows a read to show this until verifiers reject the record. The judge did not.

It now excuses a torn probe only on unfinal state, between a `half_call` fault and the next reorg, and says how many it excused.
This loosens a check. A test plants the same read before the fault, after the reorg, on final state and after another kind of fault,
and requires the violation each time. The workload, its seed and the fault are unchanged.

### Tests that the speed work changed

| Change | As strict as before? |
|---|---|
| Cluster tests avoid port 6000 | Yes. |
| The builder's simulation lets other senders pass a redo | No: it also let anything pass the competing transactions. Restored. Its count of revoked receipts is stricter than it was. |
| The admission tests became `pool/load_tests.rs` | No. The backlog that must drain had shrunk from 3 s of work to 0.85 s, and a surge had to serve 97.5% within 150 ms, not all within 50. The code met the old figures for the common line, so they are back. A lane with its own line waits 90 ms, and is held to 100. |
| The pool's two tests of refusing a throttled transaction are gone | That behaviour is gone: gateways refuse instead, and `slow-refusal` times them. What was accepted before metering began is served late. |
| A gateway's intake may hold a burst but not a growing queue | Another rule, tested on both sides of it. |
| A gateway's `revisions` tests became tests of losses | Yes. Competitors, resends and drops are all still there. |
| The pipeline benchmark's audit sets `revisions` | Yes. It sets the expected value, and still compares it. |
| `a_corrupt_bucket_fails_the_read` flips byte 10, not 1,000 | Yes. It now flips every byte of the buckets in turn. |
| A copy with a wrong block has another slot's, where it had lacked a part | Yes. Both fail on one hash chain, and the new one would pass a mere count. |
| A copy with the wrong root is told from a replay by a read at slot 0 | Yes. Copies now bring witnesses, so the old sign had stopped telling them apart. |
| Both root oracles pad values | Yes, and each has its own code for it. The padding is injective: a short value fills exactly 64 bytes and ends in its length, and a long one takes 65 or more. The three kinds of key differ in their last byte. |
| `version_1_is_unchanged` has a new hash | It hid the change of roots, above. With the old paths put back it gives the old hash, so no layout changed. A root is now pinned in the trie's tests instead. |
| `an_outline_agrees_with_a_full_decode` damages the packed form | Stricter: it compares two more decoders. |
| The verifier's fixture takes signers from the generator | Yes. The verifier under test still checks each. |
| The judge compares 8 bytes of a signer, and 64-bit digests of keys and values read | A mistake gets through once in 2⁶⁴, which is enough against bugs. It is not proof against a builder that searches for a match; verifiers are. |
| The judge's overload and isolation checks moved | The old rules and planted faults are unchanged, and four violations are new. Revisions must now match exactly, and poison in a redo is timed. |
| `tests/hosts` is new | It first proves that its power cut loses an unsynced file. It fails if a node is not ready within 60 s of a fault, so it let the 20 s stall through. |

### Read without finding a fault

- **Batched signatures.** The weights are 128 bits from `rand`'s thread generator, a CSPRNG that the OS seeds, drawn after the
  signatures are fixed. Ranges and parity are checked as recovery checks them. A remembered key is filed under its own hash. No
  verdict is posted before every claim under it has held, and a whole replay uses no claims.
- **The dispatch loop and KECCAK256.** Each fused successor pays its own gas, and the hash cache compares whole preimages.
- **The view's table.** Stamps are never reused, so a rewind pops exactly the abandoned writes, and an evicted entry's old
  records lie behind the horizon.
- **A hash from the gateway.** A part leaves a hash out only after checking it. A false one is stored as given, and verifiers reject it.
  (The builder has [since stopped checking](record-bytes.md#encoding-straight-from-the-batch).)
- **Bodies that arrive before their commit** are checked against their header, and used only once a committed notice names it.

No file reaches 400 lines, and dependencies point one way, `lanes` included. Of 18 new repeated runs of lines one was shared logic,
a walk over a chain's genesis that eight tests and benchmarks each had. Every link, path, flag and metric in `docs/` names something that exists.

## After the last hour's changes

A third reading covered `a473d4a..24bc8a2`, by five authors. It found no wrong answer. Running the log's simulation for longer found more than reading did.

| Found by | Fault |
|---|---|
| Reading | [A paused holder stalled large frames](log-transport.md#large-bodies-in-thirds), and [headroom ignored memory limits](builder-in-a-cluster.md#memory-that-has-already-been-touched). |
| 20,000 storms | [Two faults in repair](log-transport.md#two-faults-in-repair). |
| The next 20,000 | [Five voters with no leader](log-old-disks.md#what-i-got-wrong-five-voters). |

Any change to the log's timing gives every seed a new run. The last fault was in the code for the first 20,000 too, and they missed it. So
20,000 that pass bound the rate of such faults, and do not show that none is left.
