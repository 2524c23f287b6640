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
- A row that vanishes from a bucket that this process has already compared is noticed only when it is archived, or at the next start. Damage does not cause that, because lsm-tree checks each block that it reads from a table, and journals are read only at a start. `no_damage_to_a_table_…` flips a bit and zeroes 512 bytes at every offset of an open table. It would take another valid block of the same size in the same place, bad memory or a bug. Comparing at each miss would show those, but reads thousands of rows for each poll.
- Two executed transactions whose hashes share 128 bits would keep their bucket unproved. Finding such a pair takes about 2⁶⁴ tries.

It replaced the counts of heads and prunings, and the doubts about restored manifests. It is not smaller: 946 lines were added and 465 deleted, without tests.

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
