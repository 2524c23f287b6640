# Changing fees and pausing a running network

## The problem
The base fee and the gas limit were hashed into genesis, fees could only be burned, and the only way to stop trading was to stop the gateways.

## Where a setting lives
| Option | Why not, or why |
|---|---|
| A list of changes in the log, by slot | Every verifier, export and archive would need the list as a second thing to trust, and an archive alone would lose it. |
| A system contract's storage | Every transaction would read one key, on each of 64 chains, and the operator would need an account. |
| In each slot's environment | Chosen. A record replays alone, and the newest archived one restores the settings. It costs 64 bytes a header, and nothing before the first change. |

The operator's command is an entry that holds all the settings and the next version number. So a retry is harmless, and two operators cannot undo each other. The builder puts them in its next seal, since it runs ahead of the log. The ledger refuses a seal whose settings the operator never chose.

## Reorgs
Rules never go back in a reorg. Settings must: after a rise, a redo at the new fee would drop every revoked transaction with a lower cap, and change the others' costs. So each redone slot gets its old settings, as it gets its old timestamp, and the newest return with the first seal after the redo.

## The recipient
Crediting it once at the seal would need a write that belongs to no transaction, in the builder, verifiers, views and the judge. The first rules already paid tips as credits that conflict with nothing, so the whole fee now goes that way, and the recipient is the coinbase.

## Pausing
Only the builder's refusals are ordered against the log, so the builder refuses. It does so from the entry on, even during a redo. The command waits for a slot with the new settings, which shows that no builder can still take a send. Refusing at gateways too would save a signature for each refusal, but needs a second proof that the refusal is definite.

## What we got wrong
- The engine cleared its programs when the fee changed, so we took it to be ready. But a long call that ran across the seal kept its result, and was published at the old fee. A model tester had 7 records rejected in 36 changes, and 43 simulated seeds had shown nothing. One function now compares environments for both uses, and names every field, so a new one cannot be missed.
- A send just after `params set` was once reported to pay the old fee. It did not recur in 93 changes with 2,341 sends through three gateways. Each paid its slot's fee, and none that was sent after the command had ended paid an earlier one.
- `check` first treated a pause as an outage, which would have excused sends that hung in it.
