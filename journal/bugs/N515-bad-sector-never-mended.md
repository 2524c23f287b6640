# N515: a record on a bad sector was never mended

- **Found by:** a model tester of disks and power cuts.
- **Showed:** 45 tries in 45 s, with whole copies at hand.
- **Cause:** a read error counted as an outage, and ended the mending of both archives.
- **Fix:** a file that gives EIO or EBADMSG twice, each time after the id was read, is a `BadSector`. It gets a second name, and is then written again. Other objects are mended in the same way from the other archive.
- **Test:** `a_record_on_a_bad_sector_is_kept_and_written_again`.
- **Cost and limits:** it is still no loss to `restore`, which refuses until a needed one is moved away. A lone archive's unreadable chunk of the index is rebuilt only once it is removed.
