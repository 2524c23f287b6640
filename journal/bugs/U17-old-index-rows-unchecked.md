# U17: a final transaction gave `null` if its row was lost and its record moved

- **Found by:** a model that reviewed the known bugs.
- **Cause:** releases before 0.4.0 could lose rows of the index. The rebuild that checks them kept the old rows for records that were moved off, and then called the index proved.
- **Fix:** only a proved manifest's rows stand in for a record. Nothing shows which indexes were wrongly called proved, so a network that began before rules 4 rebuilds each once more. Its snapshots from before rules 6 count as unproved.
- **Tests:** `an_earlier_releases_rows_are_proved_only_once_moved_records_are_put_back`, in place of one that demanded the opposite, and `an_earlier_releases_proof_is_doubted_once`. The rule for snapshots has none.
- **Cost:** on such a network, unknown hashes fail with -32002 until the rebuild ends, and that needs every record.
