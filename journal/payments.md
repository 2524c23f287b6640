# Payments without traces

## The problem

Coin that a contract sends within a chain has no log, so a deposit watcher traced every block. That cost 3.2 ms a transaction, or 32 cores at 10,000 tx/s, and old traces needed a follower, which cannot hold a large state.

Options that lost were rejected on paper unless they have a number.

## Finding them

| Option | Verdict |
|---|---|
| A log for every transfer, as in EIP-7708 | It changes receipts, and does nothing for old blocks. |
| The call tracer, in one replay of the block | It builds a tree for each transaction, and a second path through the replay. |
| Differences of balances | They name no payer, and a forwarder that passes coin on shows nothing. |
| **A note in the machine's undo log** | Chosen. A revert drops it with the balances, on any chain, so there is no second rule for what stands. |

Traces show one payment that never arrives: coin sent to a contract that was created and destroyed earlier in the same transaction. Anyone who can trigger an exchange's one-shot forwarder could be credited for burning coin. It is left out.

NFTs are left out too. ERC-1155's batches would make a row for each 32 bytes of a log, and a watcher could take a token's id for an amount.

## Storing them

| Question | Chosen | What lost, and why |
|---|---|---|
| Order | The block's | Sorted by payee suits a few addresses. An exchange has millions, and reads everything. |
| What says that a slot is indexed? | A small entry, written last, which names each table | With files alone, a missing one and an empty one look alike, and a later table could not be added. |
| What does the entry commit to? | The rows | With a hash of the file, indexers of two releases would spoil each other's work, and files could not be merged. |
| Damage | A hash before the footer | The `parquet` crate writes no checksums, and should not parse damage. |
| Whom does a server believe? | The index, where its record and roots are the archive's | The index alone is ahead of what a restore can reach, and believes the exports' bucket. |
| A follower | It replays stored blocks when asked, and caches what it has just verified | A table needs a new format, a migration, and a mark of its own. |

A cursor is a slot, a count and a record's hash. It leaves out the filter, since an exchange adds addresses all the time.

Blocks, receipts and logs came almost free, because the server is a follower's API over the archive's records. Indexes for searching them, and merged files, can be added as tables.

## Measured

`tidewater.toml` on eight chains, by a build at `opt-level` 1 with debug assertions, into a directory in memory. The machine's load was over 100, so only CPU time means anything. The indexer ran three times, and the rest once.

| Transactions, and users | 8,000 and 10,000 | 71,900 and 100,000 |
|---|---|---|
| Payments | 17,271 | 147,289 |
| `index`, a transaction, with its start | 158 to 179 µs | 99 to 103 µs |
| Its peak memory | 150 MiB | 227 MiB |
| The index, a transaction | 90 bytes | 86 bytes |
| `history` giving every payment, a transaction | 9 µs | 7 µs |
| A follower doing so after a restart | 209 µs | 152 µs |

Both servers gave the same payments, and DuckDB 2.0.1 counted as many in the larger index. The target was 150 µs. The smaller run misses it, and so does a follower that must replay. Nothing was run at 40,000 tx/s.
