# Fewer bytes a transaction

## The problem

A transaction took 529 bytes in a running cluster. Every byte is sent three times by the builder and about twenty times in all, so at
200,000 tx/s the builder alone would send 318 MB/s, of the 400 that a small machine can. The aim was 400, at no more CPU.

All figures are from the `record_bytes` example (the Tidewater mix, 200,000 users), on a machine with a load average of 30-45. Times
are the best of five passes, and still vary by about 15% between runs. A frame has about 400 transactions at 40,000 tx/s, and 1,000 or more at 200,000.

## Options

| Encoding | Bytes at 400 / 1,000 a frame | Encode, µs | Decode, µs | Outline, µs |
|---|---|---|---|---|
| Postcard, then zstd level 1 (version 1) | 524 / 474 | 6.0-7.2 | 3.6-5.4 | not measured |
| A table of distinct words, no zstd | 520 / 496 | 4.5 | 2.1 | 1.2 |
| The same, without the home hash | 489 / 465 | 5.6 | 3.1 | 2.4 |
| The same, without token balances' slots | 442 / 418 | 7.2, then 5.2 with its own hash table | 3.7 | 2.9 |
| That, then zstd level 1 | 408 / 370 | +1.5 | +0.45 | +0.45 |
| **That, then zstd level -1** | **410 / 375** | +0.8 | +0.2 | +0.2 |
| That, then zstd level -5 | 427 / 393 | +0.5 | +0.1 | +0.1 |

I expected a format that knows about words, addresses and RLP to beat zstd by a wide margin. It only tied. zstd had already found every
repeat, and what is left is hashes and signatures. What the table buys is time, because zstd then reads 440 bytes instead of 1,700, and I
spent that time on Keccak: bytes go away only when the reader derives them. The result costs what version 1 did.

It is a real trade. The second row would save 1.5-2 µs on the builder and on each reader, perhaps 3% of all CPU with every role on one
machine, where bytes are nearly free. Between machines, links are what runs out, and the record is also what is kept for ever. So I took the bytes.

The encoder checks each derivation instead of trusting it. That costs it a microsecond, and means that encoding never changes a value,
even a wrong one that a verifier must get to see. The builder has since [dropped one of those checks](#encoding-straight-from-the-batch).

## Where the bytes are

At 400 a frame. Each figure is what removing that field saves, once those to its left are gone.

| Reads | Call effects | Writes | Logs | Calls at home | Calls away | Guest entries | Home entries |
|---|---|---|---|---|---|---|---|
| 8 | 6 | 61 | 34 | 14 | 44 | 54 | 181 |

I had meant to store each call once. It would save under 14 bytes, and one chain could no longer answer for a call alone, so I didn't.
A home entry is mostly its signature (65), signer (20) and recipient (20). A guest entry is the hash and signer again. Recovering the signer
would cost each reader 40 µs. A trained dictionary would save the contract addresses that each part repeats, which is most of the gap between 400 and
1,000 a frame, but it would belong to one network, and need to be agreed and kept with the records. Not built.

So the aim is met from about 500 transactions a frame, which is interpolated, and missed by 10 bytes at 400.

## Encoding straight from the batch

The builder groups a batch into parts before it encodes them, which copies calls and logs. Encoding from the batch in place (commit 77766ec) took 5.2 µs
against 5.5 at 400 a frame, and 8.8 against 10.2 at 1,000 (one pass each, freeing included). That was not worth a second copy of the rule for what each
chain sees of a transaction, so it was taken out again.

It came back in `40c162c`, because every receipt waits for its frame's encoding. This time there is one packer, which reads an entry through
a trait, from a `Part` or from the batch, and the engine's tests demand the same bytes from both. Its author left no figures, so these were taken
afterwards with `record_bytes`: three runs on one thread, each the best of five passes, freeing included, at a load average of 6 to 12.

| Transactions a frame | Through parts, µs | Directly, µs |
|---|---|---|
| 100 | 6.8-7.0 | 5.2-5.3 |
| 400 | 5.7-6.3 | 4.1-4.2 |
| 1,000 | 5.3-5.7 | 3.5-3.6 |

Some of that gain is a check that is no longer made: the direct path takes the transaction's word for its hash. If a gateway gave a wrong one,
readers derive the right one at home, and verifiers reject any other chain's entry.

The same commit has encoders take the largest chain first from a shared list, where each had a fixed run of chains. It frees the batch after the
frame has gone, and reads ahead in tight loops so that waits for other cores' caches overlap. One thread shows none of that, and it was not measured apart.
