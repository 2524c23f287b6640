# N714: records in Glacier counted as unmended, and deletes needed `DeleteObjects`

- **Found by:** a model that read the code against other services' manuals.
- **Cause:** S3 refuses a read of an archived object with `InvalidObjectState`, which passed for an outage. object_store deletes even one object by `DeleteObjects`, and its manual names a store that lacks that.
- **Fix:** that refusal has an error of its own. The scrub asks nothing of a cold record that is old enough to be moved, and chain nodes take it for moved, so their snapshots move past it. A restore still treats it as out of reach, and nothing overwrites it. Deletes use `DeleteObject`.
- **Tests:** `a_record_in_glacier_is_told_from_a_refusal_and_is_never_written_over` and `an_old_record_is_not_due_where_it_is_cold_or_if_it_has_left_with_its_parent`. The mock store now lacks `DeleteObjects`.
- **Limits:** nothing ran against S3 itself, and no test has a network old enough for its scrub to pass a cold record. Each pass still asks for every cold record.
