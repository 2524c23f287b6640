# N507: an outage made `restore` set old records aside

- **Found by:** a model tester of backup and restore.
- **Showed:** after six seconds of 503s, `restore --to` renamed every older record and exited 0.
- **Cause:** unreadable headers were left out of the tree. 256 in a row cut the path, and all before looked like another history.
- **Fix:** `Survey::check_view` refuses if an unreadable record leaves a gap after anything that was read. `Finding` names what a failed read shows: nothing, damage or absence. One archive's damage no longer hides that the other could not be read.
- **Test:** `nothing_is_set_aside_because_later_records_cannot_be_read`.
- **Cost and limits:** an outage means scanning again. Refusing every unreadable record was rejected, since the oldest may be in cold storage.
- **Without the fix:** with the check for gaps taken out, the test failed: `restore` exited 0, and said that the archive lacked three records.
