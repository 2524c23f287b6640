# N1900: a holder that was off while its next record was moved away never caught up

- **Found by:** a model tester of the shards.
- **Showed as:** it came back with a sound disk beside a live copy, and was never ready.
- **Cause:** it read that record again for ever. Only shards that were missing were ever copied.
- **Fix:** a node that is over 65,536 slots behind, and can read the newest final record but not its next one, lets go of its shards and copies them afresh. It does so only once other holders confirm all of them as of the last 128 slots.
- **A first fix went too far (N2084):** it let go after 256 slots, and cured the finder's case, which moves records early. A second tester then had it delete sound shards with an archive that was down for 8 s.
- **Cost:** an archive that is down when such a node returns costs it a copy. A shard's only holder still waits for the record.
- **Test:** `a_holder_that_was_away_while_its_next_record_was_moved_off_copies_its_shards_afresh`.
