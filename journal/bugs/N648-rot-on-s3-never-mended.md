# N648: an object that an S3 store could not read was never mended

- **Found by:** a model tester of the operator's tools.
- **Showed:** with one bit flipped on SeaweedFS's disk in the newest record, the log asked for a vouch, and then archived nothing.
- **Cause:** only directories told a bad sector from an outage (N515). SeaweedFS answers 206 and then sends no body.
- **Fix:** a read that fails again, after the store has given the object's size and its own id, is a `BadSector`. A refusal is not. It is still no loss to `restore`. Since an outage can look the same, the object is overwritten only if its ETag is the MD5 of the copy, so a wrong guess destroys nothing. The search for an archive's end asks again for the records that it passed over.
- **Rejected:** copying it aside on the server, which fails too. Overwriting with no proof could destroy the only copy of another history's record.
- **Tests:** `records_that_rot_on_an_s3_server_block_no_start_and_are_written_again`, `an_unreadable_record_is_no_loss_and_only_its_own_bytes_take_its_place` and `an_outage_or_a_refusal_shows_nothing_of_a_record`. Without the fix the first hangs and the second fails. The third guards against too wide a fix.
- **Cost:** a failed read is made twice. Where ETags are not MD5s, the log starts and names the object, and the operator must remove it.
- **Left:** `known_n648_…` shows that case.
