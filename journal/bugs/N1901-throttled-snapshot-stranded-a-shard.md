# N1901: 503s on a snapshot made an emptied holder replay records that were gone

- **Found by:** a model tester of the shards.
- **Showed as:** after 105 s of 503s it stored genesis and waited for a deleted record, even after a restart. With both holders emptied, finality stopped.
- **Cause:** the guard of [N1646](N1646-dead-archive-blocks-a-rebuild.md) covered a listing that failed, but not a read.
- **Fix:** a snapshot that is given up without being found wrong counts as out of reach too. A replay takes its place only if every record can be read.
- **A first fix failed:** it tried only the first record, which the voters had mended. The finder's case showed that.
- **Cost:** such a replay reads its records twice.
- **Test:** `so_is_one_that_cannot_be_read_for_long_if_a_record_is_gone`.
