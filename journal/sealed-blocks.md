# The seal fixes what a block shows

**Problem.** A block's hash is fixed when it opens, so that receipts can carry it. Its state root comes only after the seal, from verifiers.
So 6 of 6 new heads had a zero `stateRoot` and changed later ([K14](bugs/K14-state-root.md)). And a bet on `blockhash` of its own block won 8 of 8 times at odds of 1 in 16 (K29).

**Decision,** in version 4 of the rules. A seal adds two things to the header that it closes: 32 random bytes, and the newest verified slot.
`stateRoot` is that slot's root. `BLOCKHASH` comes from the record's hash, and the RPC shows it as `evmHash`. Now 0 of 6 heads change, and the bet won 0 of 8.

## Options

Only the chosen design was built. The others failed on reading the code.

| Option | Why not |
|---|---|
| The log names the verified slot | The builder links the next slot's frames to the record's hash before the seal commits, so it must know the whole header. It names the slot, and the log checks that. It can be one verdict behind. |
| Put the roots in the header | 2 KB a record for 64 chains, to repeat what the log has. |
| Mix in the next slot's salt, with no new field | This was the first design. A reorg or a restore reopens the next slot with another salt, which would change the `evmHash` of a block that stays. |
| Keep the RPC's hash in EIP-2935's contract | A lottery that uses the contract would still be drained, and each header would need a second list of 256 hashes. |
| Give receipts no `blockHash` until the seal | A receipt would change, and stock clients store that field. |

## What the first design missed

- **The root is not always known.** Nobody verifies genesis, so until slot 1's verdict the log has no root at all. Working it out in `plan` would hash all the cold state,
  and waiting would hold up every wallet's first send for a slot. The gateway asks the chain nodes for an empty proof at slot 0 instead.
- **`parentHash` came from the list behind `BLOCKHASH`.** The two now differ, so a slot keeps its parent's source apart.
- **A block needs another slot's root.** That is usually the root from which the block itself started. If it is older and its header is lost, the block gets an error, never another root.

## Costs and limits

About 66 bytes a record, and +559 and −172 lines with tests. A contract that compares `blockhash` with the RPC's `hash` must be given `evmHash`.
A program that took a block's own root from `stateRoot` must take it from `flotilla_getSlot`. Blocks under older rules answer as they did.

The builder still chooses the random bytes, and a reorg draws them again. `prevrandao` is public while its slot is open, but says nothing of that slot's `evmHash`.

Leaders now refuse the three earlier forms of seal, which only tests still sent. The ledger applies stored ones as before.

**Tests.** `blocks.test.mjs`, all five of which fail on 0.3.0; `cluster/blocks.rs`; `protocol/tests/rules.rs`; and the seals in `log/tests/ledger.rs`.
