# N648: an object that an S3 store could not read was never mended

- **Found by:** a model tester of the operator's tools.
- **Showed:** with one bit flipped on SeaweedFS's disk in the newest record, the log asked for a vouch, and then archived nothing.
- **Cause:** only directories told a bad sector from an outage (N515). SeaweedFS answers 206 and then sends no body.
- **Fix:** a read that fails again, after the store has given the object's size and its own id, is a `BadSector`. A refusal is not. It is still no loss to `restore`. Since an outage can look the same, the object is overwritten only if its ETag is the MD5 of the copy, so a wrong guess destroys nothing. The search for an archive's end asks again for the records that it passed over.
- **Rejected:** copying it aside on the server, which fails too. Overwriting with no proof could destroy the only copy of another history's record.
- **Tests:** `records_that_rot_on_an_s3_server_block_no_start_and_are_written_again`, `an_unreadable_record_is_no_loss_and_only_its_own_bytes_take_its_place` and `an_outage_or_a_refusal_shows_nothing_of_a_record`. Without the fix the first hangs and the second fails. The third guards against too wide a fix.
- **Cost:** a failed read is made twice.
- **Second fix,** where ETags are not MD5s: each record carries its hash as metadata, which a `HEAD` gives. A name that ends with the copy's hash is proof too. It costs one more hash of each record. Test: `an_unreadable_record_is_mended_though_its_etag_is_no_md5`.
- **Left:** on such a store, the operator must remove an unreadable chunk of the index, or a record that 0.6.0 wrote. Nothing shows what those held.
