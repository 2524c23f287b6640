# N761: a restore's void transactions have expired by the time that they are sent again

- **Found by:** a model tester of the restore and the package.
- **Showed:** 30 calls each needed the one before, and every other one signed an expiry that passed during a restore with a gap. Sent again in order, as the manual said, 14 were refused as expired and 13 reverted.
- **Cause:** a redo keeps its slot's timestamp, but a void transaction is sent anew. The package now signs an expiry of 30 s by default.

## A second attempt

| Option | Why it is no fix |
|---|---|
| `restore` runs them itself, in the lost slot, before time moves on | The expiry would hold. But they are void because a frame before them is lost, with transactions that nobody can name, and a call that needed one of those would revert for good. The operator can first collect those from their senders, and `restore` cannot. |
| Hold the network's time until they are sent again | Every other deadline would be honoured after it has passed. |
| Waive the expiry for the listed hashes | A sender who saw a final block past the expiry may have paid again by other means. |

The signer asked for the expiry, so only the signer can lift it.

## A third attempt

This one tried to void fewer.

| Option | Why it is no fix |
|---|---|
| Redo, in their old slot, those that touch no chain of a lost frame | Its header names its chains, so this is safe. But under load nearly every frame touches the busy chains, and a transaction that is kept may have needed a void one. |
| Redo each, and keep it only if its result is the old one | That keeps nearly every receipt and expiry, and is the fix to build. The builder would need a kind of redo that can drop a transaction with its nonce unused, and so its signer's later ones. That is a new entry in the log, with a new promise for `check`. |
| A command that sends the list and stops at a refusal | The list begins with `lost`, so it would stop at once, and it cannot stop a wallet from sending first. |

## The fix

`restore` runs the redo itself, on the archive's state, and keeps each transaction after the gap whose entries are the old ones on every chain (`rehearsal.rs`). The builder then redoes those in their old slots, so their expiries hold. It needs no new entry, rule or promise, and a builder of 0.6.0 can do it.

| Option | Outcome |
|---|---|
| Compare the keys that frames list | A lost frame's writes are unknown, and frames hold no value that was read. |
| Let the builder compare | It needs a new kind of source, and so new rules. The list of the void would exist only once the network runs. |
| List the kept as ranges of their old frames | A slot lists each read once, perhaps in the lost frame, so a new send could pass a kept call and change its result. Gateways would also count the void as owed nonces. |
| Give the kept frames of their own | Chosen. They list every key that was used. |

- **Measured:** with Uniswap swaps, transfers and crossings on four chains at 100 tx/s, and one frame lost a quarter of the way in, 418 of 481 receipts stayed, none changed. Release 0.6.0 kept 116.
- **Cost:** the records since each chain's snapshots are read once for each round of missing keys. Nothing was measured at full size. A kept call can change the result of a void one that is sent again, which [N511](N511-restore-burns-nonces.md) had avoided by keeping none.
- **Left:** a transaction whose result needs a lost one is still void, and must be signed anew once its expiry has passed. Under heavy trading that is every later swap in a pool that a lost frame used. New sends can run before the list.
- **Test:** `a_lost_frame_voids_only_what_needed_it_and_that_is_listed_to_be_sent_again`.
