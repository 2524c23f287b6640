# N516: one damaged record kept the network down

- **Found by:** a model tester of disks and power cuts.
- **Showed:** no receipt 40 s after a power cut. With EIO, archiving also stayed stopped after a vouch.
- **Cause:** the log waited to compare a record that only a serving log mends.
- **Fix:** a damaged or unreadable record of a final slot is passed over, and the archive's newest whole one is proved instead. A later slot's object still stops the log, whole or not.
- **Test:** `a_log_whose_newest_archived_record_is_damaged_starts_and_mends_it`.
- **Cost and limits:** an archive in which no record can be read is not taken for empty, so the log waits for it.
