# N2001: a replay holds its whole slot (open)

- **Found by:** a model tester of limits, beside N1352.
- **Shows as:** an indexer took 1,456 MiB for a slot with 2 million transfers, which is a twenty-fifth of what a slot may have. A follower shares that replay, and was not measured.
- **Cause:** all chains' decoded logs, payments and rows are in memory until the slot is stored.
- **The fix to try:** write payments a row group at a time, and bound the chains that are replayed at once by their logs.
- **Test:** none.
