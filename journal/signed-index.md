# Signing the index

A history server checks an entry's record and roots against the archive. It cannot check the rows, which only a replay shows, and the index is often in the public bucket. So whoever could write there could add a deposit (V5).

| Option | Verdict |
|---|---|
| The server replays exports | It would be an indexer, and exports expire. |
| A signature in an object of its own | A second request for each slot, and two indexers could leave a pair that does not match. |
| A new format | Servers of 0.6.0 could not read on during an upgrade. |
| The signature as the name of a table with no files | Chosen. It is written with the entry, and 0.6.0 passes over it. |

**Signing the entry as it stood was not enough.** It names each sorted file by the hash of its rows, and the file's own seal claims that hash. Anyone can make a seal, and a search reads too little to notice. So the signature also covers the hash of each file's seal and footer. If a file has other bytes, as after another release wrote it, the server reads it whole, and checks its rows, statistics and filters.

**The indexer has its own key,** and not the publisher's, so that it needs no key of the network.

**An old index is adopted,** since its exports may be gone: `--adopt` signs what is there. A flag that made servers trust old blocks would have left those open for good.

**No default is safe,** because a key that is read from the bucket proves nothing. So a real network must name the keys, as it must choose quotas. A server knows a test network by its chain ids, which the archive confirms.
