# Searching history

## The problem

A history server read every block of a search's range, at 6 to 26 µs for each transaction passed, so 100 million took at least ten minutes. It had no lookups by hash and no lists of addresses. The target was one rare log among 100 million transactions in 2 s, from servers with no state.

Options that lost were rejected on paper unless they have a number.

## The design

Three tables are sorted by their key, and merged 16 runs at a time. A search reads one footer and one Bloom filter from each run, all at once, and then only the row groups that have the key.

| Question | Chosen | What lost, and why |
|---|---|---|
| What does the log index hold? | The blocks that mention each word | Whole logs take 121 bytes a transaction, and would need a second way to form answers. Now a follower's code reads the block, and a wrong row can add no log. |
| A hash of the word, or the word? | The word | A hash is smaller, but no use in DuckDB. |
| Filters alone, in each slot's file? | Sorted, merged runs | 4,095 slots would cost over 8,000 requests. They cost 204. |
| The unit of a read | A row group of 4,096 rows | With the page index it is a request for each column, and DuckDB prunes by row groups. |
| Bloom filters as well as sorting? | Yes | They add a request to a hit. But most runs lack the key, and an unknown hash reads 9 to 13 KB a run, where a row group of hashes has 140. |
| Damage | A seal with a hash of each piece | One hash of the file needs all of it read. |
| Which runs are this history's? | Each is named by the record and roots at its end, and names those at its start | With names by slot, an indexer that has not heard of a restore overwrites the new history's. The price is that a starting server finds its runs one after another. |
| Who may merge? | Every indexer | A lock needs a clock or a lease, and a stopped holder would stop merging. The price is that two do the same work. |
| What is deleted? | A run's children, once the next run is merged | Keeping all is six copies. Deleting the slots' own files would make a damaged run need exports, which expire. So there are two copies, and a third of the newest rows. |
| A damaged merged file | An error that names the mending command | Falling back to its slots is up to a million requests. Only a damaged manifest falls back, and to 512 runs at most. |

A filter's rarest position is read first, and the others only for the blocks that it left. So naming a busy token and `Transfer` beside a rare address costs little. If all are common, the search takes fewer slots at a time.

## Wrong guesses

- A merge first started again at any failed request. A month's run makes about a million, so it would never have ended. It now repeats the request.
- A server's requests wait for the stores on blocking threads, 64 of them for a lookup at `/any`, and the stores' reads need such threads too. They could all be taken, so the stores now have a runtime of their own. That was found by reading: 900 requests at once did not hang the old server.
- The `parquet` crate was expected to refuse any malformed page. The fuzz target made it panic within 30,000 inputs, on a delta-encoded page that claims no values. Pages are now checked before they are decoded, and 400,000 inputs pass.

## Measured

[The manual](../docs/build/history.md#searching) has the searches. Their rows are made up, but go through the real writer and merger, into SeaweedFS. There is one term for each transaction, of 500,000 users. The slots were chosen to be the worst case for their number: 4,095 is 15 runs at each of three levels.

With no added delay, the rare log among 100 million took 132 to 312 ms. A starting server found those 45 runs in 0.1 s, or in 2.0 s at 20 ms a request, and a search in those first seconds waits for that. Writing and merging the 100 million rows took 170 s of CPU and 281 MB.

On 84,000 real transactions of `tidewater.toml`, with 64 chains and 20,000 users, in a directory in memory and at `opt-level` 1:

| | Before | After |
|---|---|---|
| `index`, CPU for a transaction | 88 to 98 µs | 118 and 146 µs |
| The slots' files, a transaction | 86 bytes | 86, and 39 for hashes, 24 for terms and 129 for parties |
| A new server's first rare log at `/any`, once | 5.7 s, and not yet at the end | 0.47 s |
| A receipt by hash at `/any` | None | 10 to 25 ms |

A transaction there has 2.2 terms, so the made-up rows have under half as many as real ones. That changes how many files a run has, and not how many a search opens.

Runs of levels 4 and 5 were never made, and nothing ran on AWS.
