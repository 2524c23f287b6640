# N1900: a holder that was off while its next record was moved away never caught up

- **Found by:** a model tester of the shards.
- **Showed as:** it came back with a sound disk beside a live copy, and was never ready.
- **Cause:** it read that record again for ever. Only shards that were missing were ever copied.
- **Fix:** a node that is over 256 slots behind, and can read the newest final record but not its next one, lets go of its shards and copies them afresh. It does so only once other holders confirm all of them as of the last 128 slots.
- **Cost:** an archive that is down when such a node returns costs it a copy. A shard's only holder still waits for the record.
- **Test:** `a_holder_that_was_away_while_its_next_record_was_moved_off_copies_its_shards_afresh`.
