# Packing straight from registers

## The problem

A profile of the builder gave receipts, sorting, listing, packing and freeing 10.3 µs of a transaction's 38. A program's result was copied from its registers
into an `Executed`, with a list for each log, read again by the packer, and freed. The packer then hashed guesses to find which slots were token balances.

The machine had a load of 100 to 250 on 32 cores and no instruction counter. So counts are callgrind's, on `throughput mix --frame 512 --threads 1` with 3,000 users,
for the fourth pass of a warm engine in the `quick` profile. Callgrind has no AVX-512, which makes hashes look dearer.

## Options

| Option | Verdict |
|---|---|
| Give the engine a packer, and pack as each chunk is committed, as the prototype did | Not built. Helpers finish chunks out of order, a postponed transaction has no rank until the end, and a redo sets revisions afterwards. It also writes the format a second time. |
| Compile each byte string into whole words | Not built. It would save part of the 2,100 instructions that filling and reading them takes, and needs a second way for nested calls. |
| **Keep the varying registers and a stencil, and pack later** | Built. A `Receipt` is a row of a `Sheet`, one for each chunk. The one packer reads views of its logs and calls, chain by chain. |

A slot is stored as its preimage only when it is about to be stored, and only if that is sure to be shorter. So the bounds on weight still hold. Readers now hash
nested mappings level by level, where each would have emptied the lanes.

The redo after a rejected record builds its receipts in full. Otherwise a wrong preimage would pass the plain machine's check, and be published again.

## Each change

| Instructions a transaction | Receipts | Sorting | Encoding |
|---|---|---|---|
| Before | 3,620 | 3,630 | 41,400 |
| Stencils, known preimages, reused buffers | 1,000 | 3,630 | 37,100 |
| A short way for words that the first cell has (-2,400), XXH3 for receipts' digests (about -4,200), no zstd under 1 KiB (about -200) | 1,000 | 3,630 | 30,300 |
| Sorting by integers, and then the ties. Places written with no branch, whose time was not measured apart. | 1,000 | 3,190 | 30,900 |

About 11,300 of the last column is zstd. Without it the three fell from 37,200 to 23,800, and allocations in the engine and the encoder from 13.8 to 6.0.

Old and new then ran side by side on three crowded cores. These are the three warm passes. Nothing was tuned to the last three workloads.

| | Encoding with zstd, µs before | After | Bytes before | After |
|---|---|---|---|---|
| Tidewater | 7.9, 6.7, 8.3 | 7.1, 6.2, 7.1 | 437 | 431 |
| `order-book` | 3.9, 3.9, 3.5 | 3.7, 3.8, 3.5 | 263 | 226 |
| `lending` | 4.9, 4.8, 4.4 | 3.8, 3.6, 3.6 | 222 | 213 |
| `vault` | 4.6, 5.2, 4.3 | 3.2, 3.4, 3.3 | 203 | 202 |

**The aim of 5.5 µs was not shown.** Scaling 10.3 by the instructions gives 6.6, and time fell by less than they did. I expected more from the receipts themselves, but they were
only a tenth. What is left is mostly 66 words a transaction, each looked up in its part's table, and 16 stored.

## zstd

| Packed bytes | 256 | 512 | 1 Ki | 2 Ki | 4 Ki | 32 Ki |
|---|---|---|---|---|---|---|
| Saved in a Tidewater part of up to twice that | 5-7 | 15-21 | 47-66 | 143-171 | 392-424 | 9,000 |

Compressing a small part takes about 5 µs. A builder has 380 MB/s and seven cores, so that is worth 270 bytes on its link, or 100 in a part. The two break even near 2 KiB, and bytes
are scarcer, so the limit is 1 KiB. In frames of 128 that is three parts in five, and in frames of 512 one in thirteen.

## What was left

- **Receipts' digests are a checksum.** BLAKE3 had no lanes to fill on one receipt. They are combined by XOR and guard against bugs, since voters are trusted not to lie.
- **Decoding a send still copies its data once.** Avoiding that needs a second decoder beside alloy's, to save one allocation and about 200 bytes of copying.
- **Readers.** A verifier hashed each transaction as it unpacked it and again with its signature, and now does so once. It still reads a part's table twice, which keeps its memory
  bounded. Offsets in parts would change the format.
