# Proving that a transaction is unknown

## The problem

A `null` receipt meant only that the database had no row. fjall can lose rows in silence, and model testers found three ways
([N105](bugs/N105-cut-journal.md), [N390 and N425](bugs/N390-cut-journal-loses-index.md)). Each fix caught one cause. A hole also went into the
archive, and from there to every later copy ([N7](bugs/N7-damaged-index-object.md)).

## The design

A **tally** is the count and the summed hashes of the rows that some final slots give. There is one for each **bucket**, a 256th of a chain.
They are counted from the blocks, never from the database, and kept in `store/tallies`.

- A bucket is compared with its tally at its first lookup after a start, and when its rows are archived. So a start reads no rows.
- Unless they match, a lookup that finds no entry fails, and the bucket is rebuilt from the records while the node serves.
- An entry that an unproved index does find is served, once the gateway has seen it in the block.
- A run is kept only if its rows have the tallies' digest, and a merge asserts that it kept the digest.
- An earlier release's store has no tallies, and its manifests have no mark. So the migration is the ordinary repair.

A tally says which slots it covers. It is therefore true at any age, and needs no atomic write with the database: one that is behind catches up
from the records, and one that is ahead waits for the node to store those slots again.

## Options

Only the design above was built.

| Option | Why not |
|---|---|
| One tally for each shard, compared at the start | With no archive that reads all history. A split would also have to divide it. |
| Count each row as it is inserted | Copies and splits store slots twice. |
| Keep tallies in the database | A cut journal can take a tally back together with its rows. |
| Trust 0.3.0's archived runs | They were written from rows that nothing had checked. |
| Refuse every lookup until the rebuild ends | An upgrade would take all old receipts away for that long. |

**Wrong guesses.** I expected to delete both checks of fjall's private files, for a cut in an older journal and for its lists of tables. The index no longer
needs them, but they also guard recent writes of state, where roots miss the loss of two writes that undid each other. They stay, with fjall pinned.

My first version served found entries only in theory. Gateways batch lookups, and one unknown hash failed its batch. Those lookups are now asked again alone.

## What it costs

- Two more syncs for each final slot, and a file of about 20 bytes for each busy bucket. I did not measure the effect on finality.
- An upgraded node reads every record once. Until then an unknown hash gives an error, and a send with a used nonce has an unknown outcome. If the network has had a reorg, `flotilla_getTransactionStatus` fails too, since it counts drops. A restart begins the archived part again.
- Cells take 0.5 to 4 bytes of memory for each row in the database, and at most 12 MiB for a chain.
- Two executed transactions whose hashes share 128 bits would keep their bucket unproved. Finding such a pair takes about 2⁶⁴ tries.

It replaced the counts of heads and prunings, and the doubts about restored manifests. It is not smaller: 946 lines were added and 465 deleted, without tests.

## Damage while the node runs

At first a bucket was compared only once. I argued that lsm-tree checks each block that it reads, and a test flipped a bit at every offset of a table.
That holds for flipped bits, and for cut or deleted files. **It does not hold for swapped files, which gave `null` in two ways.** A checksum says that a block is whole, not where it belongs.

1. A merge opens each table by its name, and reads as many blocks as it expects. Given another table's file, it wrote the other's rows and dropped these for good.
2. A slot's file of blocks did not name its slot. The gateway got another slot's part, found no such entry, and took that for a dropped transaction.

Now no answer rests on the database's own checks:

- Comparing a bucket also divides its tally into **cells** of 12 to 96 rows, in memory. Each has a digest and a 256-bit Bloom filter, and later slots are added from their blocks.
- A hash that the filter lacks is unknown, with no read at all. For any other, the lookup reads the cell's rows, and answers from those very rows if they have its digest. If not, it compares the bucket.
- Archived runs were already checked at each read, against hashes in the manifest, which is in memory.
- A slot's number is the seed of its file's checksum. Files of earlier releases have no seed, so the gateway also refuses a part that lists the transaction neither as run nor as dropped.

What is left to trust is memory, and a 64-bit checksum.

| Option, not built | Why not |
|---|---|
| Compare the bucket at each miss | Thousands of rows for each poll, on each of 64 chains. |
| Cells with no filter | A range read opens a block of every level, where a miss used to cost only the tables' own filters. |
| A filter alone, and the bucket on a false positive | Whoever polls for such a hash costs a whole bucket each time. It also proves no count of drops. |

## Records that were moved off

The first rebuild needed every record. So a network that had moved some off, or lost them, never gave `null` again after its upgrade.
No proof exists for such slots. The rebuild now keeps the old runs' rows for them, and makes the rest from the records.

- A record counts as gone only if two machines find no object for it in any archive. One that is damaged or out of reach still holds up the rebuild.
- A transaction in a gone record keeps its row, so it still gives an error. It gives `null` only if an earlier release had lost that row, and gave `null` too.
- Rows that 0.2.0 may have taken from a given-up history are not kept.

Failing for good guards that one case, at the price of every poll for a receipt. Skipping the gone slots would make all their transactions unknown.

## Tests

`chain/tests/node/index.rs` loses rows, journals, tables, tallies and runs. `whichever_row_is_lost_…` removes each row in turn. `cli/tests/cluster/index.rs`
asks through a gateway. With the comparison switched off, the three tests of lost rows and cut journals that I ran fail, and without the gateway's check the last gives `null`.
`a_table_that_is_swapped_…`, `a_file_of_another_slots_blocks_…` and `a_part_that_lacks_its_transaction_…` each failed before their fix.
